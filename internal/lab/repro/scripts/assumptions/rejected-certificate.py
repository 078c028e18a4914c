"""For a few seconds a service rejects Sluice's client certificate. Effects that it never saw are parked in doubt.

In TLS 1.3 a client's handshake ends before the server has judged its
certificate. With --control the service speaks TLS 1.2,
and every effect is delivered once the certificate has been replaced. Needs `openssl`.
"""

import json
import os
import ssl
import subprocess
import time

import _lab


def certificate(lab, name):
    """Returns a file with a self-signed certificate and its key."""
    path = os.path.join(lab.folder, name + ".pem")
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            "2",
            "-subj",
            "/CN=" + name,
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            path + ".key",
            "-out",
            path,
        ],
        check=True,
        capture_output=True,
    )
    with open(path, "a") as file, open(path + ".key") as key:
        file.write(key.read())
    return path


def test(lab):
    server, trusted, outdated = (certificate(lab, name) for name in ("server", "trusted", "outdated"))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(server)
    tls.load_verify_locations(trusted)
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.maximum_version = ssl.TLSVersion.TLSv1_2 if lab.control else ssl.TLSVersion.TLSv1_3
    paid = []

    def answer(path, headers, body):
        paid.append(json.loads(body)["invoice"])
        return 200, {"id": len(paid)}

    lab.configure(f"""
services.bank = {{ url = "{lab.serve(answer, tls)}", dedupe = "none", done.has = ["id"], ca_file = "{server}", cert_file = "{outdated}" }}
tools.pay = {{ service = "bank", resources = [], never_refuses = true, schema.additionalProperties = true, request.path = "/payments" }}
""")
    print("tools check:", lab.check()[1].splitlines()[-1].replace(lab.folder, ""))
    client = lab.cluster()
    for invoice in range(10):
        client.run(lambda tx: tx.call("pay", {"invoice": invoice}) and None, id=f"invoice-{invoice}")
    time.sleep(8)
    assert not paid
    os.replace(trusted, outdated)
    _lab.until(lambda: len(paid) + len(lab.parked()) >= 10, 40)
    parked = lab.parked()
    got = f"{len(paid)} payments, and {len(parked)} parked: {sorted({effect['reason'] for effect in parked})[:1]}"
    return sorted(paid) == list(range(10)) and not parked, "10 payments once the certificate is replaced", got


_lab.main(test)
