"""For a moment Sluice's role lacks a grant on the sequence of orders, as when a migration makes a table and grants afterwards.
Five submitted orders meet that. The grant follows, and the operator retries all. The control keeps the grant."""

from _lab import main


def story(lab, control):
    lab.start().start()
    if not control:
        lab.sql("REVOKE ALL ON SEQUENCE orders_id_seq FROM app", "postgres")
    ids = [f"order{n}" for n in range(5)]
    for id in ids:
        lab.ship(id)
    for id in ids:
        lab.state(id, 2)
    lab.sql("GRANT ALL ON SEQUENCE orders_id_seq TO app", "postgres")
    print(lab.cli("submissions", "retry-all")[1], lab.cli("submissions", "retry", ids[0])[1])
    got = {lab.state(id, 10) for id in ids}
    return {state for state, _ in got} == {"COMMITTED"}, "the orders to wait or be parked, and then to commit", got


main(story)
