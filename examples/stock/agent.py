from pydantic_ai import Agent
from scripted import model  # or any model, such as "openai:gpt-5-mini"

import sluice
from sluice.pydantic_ai import Recorded

app = sluice.App()  # talks to `sluice dev`
stock = app.records("stock", int)

@app.transactional
def get_stock(item: str) -> int:
    return stock.get(item, 0)

@app.transactional
def set_stock(item: str, count: int) -> None:
    stock[item] = count

agent = Agent(model, tools=[get_stock, set_stock], capabilities=[Recorded()])

@app.workflow
async def sell(count: int) -> str:
    return (await agent.run(f"We sold {count} of the item 'crate'. Update the stock.")).output

with app:  # this process is now a worker
    app.run(lambda: set_stock("crate", 10))
    for sale in [sell.start(3), sell.start(4)]:  # two agents at once
        print(sale.result())
    print(app.run(lambda: get_stock("crate")).value, "crates are left")
