"""A service with a payment, a booking and a mail, none of which it refuses."""


def start(rig, runtime="", booking=None):
    """Returns a client, and the list of the service's requests as (path, body)."""
    seen = []
    url = rig.serve(lambda r: (seen.append((r.path, r.body)), (200, booking if r.path == "/book" else {}))[1])
    tools = "".join(
        f'[tools.{name}]\nservice = "desk"\nresources = []\nnever_refuses = true\nschema.additionalProperties = true\nrequest.path = "/{name}"\n'
        + ('request.done.has = ["tracking"]\n' if name == "book" and booking else "")
        for name in ("pay", "book", "mail")
    )
    return rig.cluster(
        f'{runtime}\n[services.desk]\nurl = "{url}"\ndedupe = "key"\nkey_lifetime = "24h"\ndone = "2xx"\n{tools}'
    ), seen
