"""A hand-written loop may ask its model once. The model has charged, and would mail next, but the loop ends and calls
finish(). The charge commits alone. The control's loop has turns enough."""

import _lab
import _loop
import _model


def story(lab):
    model, _ = _model.scripted([("charge", {"key": "ann"}), ("mail", {"key": "ann"})], "Done.")
    web, ended = _loop.run(lab, lambda messages: model.invoke(messages), turns=9 if lab.control else 1)
    whole = _lab.until(lambda: web.charges() == len(web.made("mail")), 5)
    return whole, "the charge and the mail, or neither", f"{ended}, {web.charges()} charges, mails {web.made('mail')}"


_lab.main(story)
