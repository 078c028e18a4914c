"""`sluice tools check` says that only a superuser can install its SQL. A superuser does, and Sluice has a plain role that owns the tables.
In the control, the role is then granted every table."""

from _lab import main


def story(lab, control):
    sound = bool(lab.start(grant=control))
    return sound, "no mistakes once the printed SQL has run", lab.checked.strip().splitlines()[-1]


main(story)
