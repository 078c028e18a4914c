from pydantic_ai import Agent
from scripted import model  # or any model, such as "openai:gpt-5-mini"

import sluice
from sluice.pydantic_ai import run, tools

app = sluice.App()  # talks to `sluice dev`
stock = app.records("stock", int)

@app.transactional
def get_stock(tx, item: str) -> int:
    return stock.get(tx, item, 0)

@app.transactional
def set_stock(tx, item: str, count: int) -> None:
    stock.set(tx, item, count)

agent = Agent(model, tools=tools(get_stock, set_stock))  # the model never sees tx

@app.workflow
async def sell(tx, count: int) -> str:
    return (await run(tx, agent, f"We sold {count} of the item 'crate'. Update the stock.")).output

with app:  # this process is now a worker
    app.run(lambda tx: set_stock(tx, "crate", 10))
    for sale in [sell.start(3), sell.start(4)]:  # two agents at once
        print(sale.result())
    print(app.run(lambda tx: get_stock(tx, "crate")).value, "crates are left")
