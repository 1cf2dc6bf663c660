"""A client that gives a right or a service and takes it away, and asks every node after each acknowledged step."""

import dataclasses
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

from .caller import SERVICE, census
from .client import Client
from .record import Exchange, Request
from .steward import NOTES, THREADS, fresh, keyed

VISITOR = "/v1/principals/faultrun_visitor"
SECOND_SERVICE = "faultrun_second"
LARGE_BODY_BYTES = 40_000  # A node checks the token of so large a request before it reads the body.


class Withdrawer:
    def __init__(self, client: Client, wasm: bytes, accounts: list[int]) -> None:
        self._client = client
        self._wasm = wasm
        self._accounts = accounts

    def take_rights(self) -> bool:
        if self._change("grant", "PUT", VISITOR, json.dumps({"write": ["faultrun_notes"]})).status != 200:
            return False
        issued = self._change("issue", "POST", f"{VISITOR}/tokens")
        if issued.status != 200:
            return False
        token = json.loads(issued.answer)["token"]
        note = json.dumps([{"account": self._accounts[0]}]).ljust(LARGE_BODY_BYTES)
        self._ask_all(fresh("with a new right", "POST", f"{NOTES}/rows", note), token)
        for method, body, kind in (("PUT", "{}", "without the right"), ("DELETE", "", "of a removed principal")):
            if self._change("withdraw", method, VISITOR, body).status != 200:
                return False
            self._ask_all(fresh(kind, "POST", f"{NOTES}/rows", note), token)
        return True

    def remove_service(self) -> bool:
        path = f"/v1/services/{SECOND_SERVICE}"
        if self._client.retry(keyed("second deploy", "PUT", path), payload=self._wasm).status != 200:
            return False
        self._ask_all(self._call("to a new service"))
        if self._change("removal", "DELETE", path).status != 200:
            return False
        self._ask_all(self._call("to a removed service"))
        return True

    def _call(self, kind: str) -> Request:
        call = census(uuid.uuid4().hex, self._accounts[:1])
        return dataclasses.replace(call, kind=kind, key=None, path=call.path.replace(SERVICE, SECOND_SERVICE))

    def _change(self, kind: str, method: str, path: str, body: str = "") -> Exchange:
        return self._client.retry(keyed(kind, method, path, body))

    def _ask_all(self, request: Request, token: str = "") -> None:
        with ThreadPoolExecutor(THREADS) as pool:
            list(pool.map(lambda url: self._client.once(request, url, token=token), self._client.urls))
