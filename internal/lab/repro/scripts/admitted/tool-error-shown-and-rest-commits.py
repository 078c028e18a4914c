"""A scripted model, in the LangChain adapter, charges a card and calls a
transactional function that books, which raises. LangChain's own
ToolRetryMiddleware shows the model the error, and the model apologises. With no
`require`, the charge commits without the booking.
--control: the function does not raise."""

import _lab
import _model
import _shop


def story(lab):
    from langchain.agents import create_agent
    from langchain.agents.middleware import ToolRetryMiddleware

    import sluice
    from sluice.langchain import SluiceMiddleware, tools

    web = _shop.Services()
    lab.configure(web.config)
    gateway = _lab.Cluster(lab).gateway()
    app = sluice.App(gateway.address)
    bookings = app.records("bookings", str)

    @app.transactional
    def book_truck(tx: sluice.Tx, order: str) -> None:
        """Books a truck."""
        bookings.set(tx, order, "truck")
        if not lab.control:
            raise RuntimeError("the route planner has failed")

    app.start()
    model, shown = _model.scripted(
        [("charge", {"key": "ann"}), ("book_truck", {"order": "o1"})],
        "Done." if lab.control else "Sorry, I could not book it.",
    )
    middleware = SluiceMiddleware(app.client, ["charge"])
    agent = create_agent(model, tools(book_truck), middleware=[ToolRetryMiddleware(max_retries=0), middleware])
    try:
        ended = _lab.attempt(
            app,
            "ship",
            lambda tx: middleware.invoke(tx, agent, {"messages": "Charge Ann, and book a truck for o1."}),
            60,
        )
    except RuntimeError as error:
        ended = repr(error)
    assert web.made("charge"), (ended, shown)
    booked = int(app.run(lambda tx: bookings.get(tx, "o1", None)).value is not None)
    return (
        _lab.until(lambda: web.charges() == booked >= lab.control, 8),
        "the charge and the booking, or neither",
        f"{ended}, {web.charges()} charge, {booked} bookings, {len(gateway.parked())} parked; the model was shown {shown[-1:]}",
    )


_lab.main(story)
