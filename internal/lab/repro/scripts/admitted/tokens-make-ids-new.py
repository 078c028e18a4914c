"""The id order/17 charges and mails. The gateway is restarted with --tokens,
and the caller retries the same id, which commits again.
The token's entry is then renamed, and a retry with the very same token commits a third time.
--control: the gateway is restarted just as often, with the same tokens from the start."""

import _lab
import _shop


def story(lab):
    web = _shop.Services()
    lab.configure(web.config)
    token, file = lab.token("agents", "worker", "--tools", "*"), lab.dir / "tokens.toml"
    cluster, steps = _lab.Cluster(lab), []

    def order(tx):
        return (tx.call("charge", {"key": "ann"}), tx.call("mail", {"key": "order/17"}))

    for step in "at first", "with tokens", "renamed":
        if step == "renamed" and not lab.control:
            file.write_text(file.read_text().replace("agents", "shop"))
        guarded = lab.control or step != "at first"
        gateway = (
            cluster.gateway("--tokens", "tokens.toml", may_refuse=web.charges() == 1 and r"\bids?\b")
            if guarded
            else cluster.gateway()
        )
        ended = _lab.attempt(gateway.client(token=token if guarded else None), "order/17", order)
        assert _lab.until(lambda: len(web.made("mail")) >= max(web.charges(), 1), 20), ended
        steps.append(f"{step}: {ended}, {web.charges()} charges, {len(web.made('mail'))} mails")
        gateway.process.terminate(), gateway.process.wait(40)
    return (web.charges(), len(web.made("mail"))) == (1, 1), "1 charge and 1 mail for one id", "; ".join(steps)


_lab.main(story)
