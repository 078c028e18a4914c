"""Answers the requests of workflows that wait for a yes."""

import json
import os
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .._errors import Code, SluiceError
from .._types import TLS
from .._values.json import decode
from .._wire.websocket import tls_context

_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Effect:
    """One of a workflow's changing calls."""

    tool: str
    arguments: Any
    needs_approval: bool


@dataclass(frozen=True)
class Approval:
    """A request for a yes. Its `digest` stands for all of its `effects`, so show them all."""

    workflow: str
    digest: str
    effects: tuple[Effect, ...]


class Approver:
    """Needs an approver's or an operator's token, which no worker should have. Its defaults are an `App`'s."""

    def __init__(self, gateway: str | None = None, *, token: str | None = None, tls: TLS | None = None):
        if tls is None and gateway is None and (authority := os.environ.get("SLUICE_CA")):
            tls = TLS(ca=Path(authority).read_bytes())
        gateway = gateway or (os.environ.get("SLUICE_GATEWAY") or "127.0.0.1:7420").split(",")[0].strip()
        self._url = f"{'https' if tls else 'http'}://{gateway}/v1/"
        secure = urllib.request.HTTPSHandler(context=tls_context(tls) if tls else None)
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)
        self._headers = {"Content-Type": "application/json"}
        if token := token or os.environ.get("SLUICE_TOKEN"):
            self._headers["Authorization"] = f"Bearer {token}"
        if cluster := os.environ.get("SLUICE_CLUSTER"):
            self._headers["Sluice-Cluster"] = cluster

    def pending(self) -> list[Approval]:
        """Returns the oldest hundred requests."""
        return [
            Approval(each["workflow"], each["digest"], tuple(map(_effect, each["preview"]["effects"])))
            for each in self._post("ListApprovals").get("pending", [])
        ]

    def approve(self, request: Approval) -> None:
        """Says yes to the very effects of a request. It raises if the workflow now asks for others."""
        self._post("Judge", workflow=request.workflow, digest=request.digest, kind="APPROVE")

    def deny(self, request: Approval, reason: str = "") -> None:
        """Ends the workflow for good, and tells it the reason."""
        self._post("Judge", workflow=request.workflow, digest=request.digest, kind="DENY", reason=reason)

    def _post(self, method: str, **body: str) -> Any:
        request = urllib.request.Request(self._url + method, json.dumps(body).encode(), self._headers)
        try:
            with self._opener.open(request, timeout=_TIMEOUT_SECONDS) as answer:
                return decode(answer.read().decode())
        except urllib.error.HTTPError as error:
            code = Code.UNAVAILABLE if error.code >= 500 else Code.INVALID
            raise SluiceError(f"{method} answered {error.code}: {error.read(2000).decode()}", code) from None
        except OSError as error:
            raise SluiceError(f"{method} has had no answer: {error}", Code.UNAVAILABLE) from error


def _effect(shown: dict[str, Any]) -> Effect:
    return Effect(shown["tool"], shown.get("arguments"), shown.get("needs_approval", False))
