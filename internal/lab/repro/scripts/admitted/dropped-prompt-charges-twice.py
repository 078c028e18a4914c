"""Under separate_tasks, a hand-written loop leaves its first call out of the second prompt. The model charges again, and
both charges commit. The control keeps the call in the prompt."""

import _lab
import _loop
import _model

import sluice


def story(lab):
    model, _ = _model.scripted([("charge", {"key": "ann"})], "Done.")

    def ask(messages):
        answer = model.invoke("So far, so good." if len(messages) == 3 and not lab.control else messages)
        return answer.model_copy(update={"id": f"turn {len(messages)}"})

    web, ended = _loop.run(lab, ask, turns=9, around=sluice.separate_tasks)
    return _lab.until(lambda: web.charges() < 2, 5), "at most 1 charge", f"{ended}, {web.charges()} charges"


_lab.main(story)
