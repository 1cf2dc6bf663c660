"""Drives a headless Chromium through its DevTools pipe."""

from __future__ import annotations

import base64
import itertools
import json
import os
import subprocess
from pathlib import Path
from typing import Any

from harness import eventually

FLAGS = [
    "--headless",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),  # Its sandbox does not start as root.
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1280,900",
    "--remote-debugging-pipe",
]


class Browser:
    def __init__(self, profile: Path) -> None:
        # Chromium reads commands from descriptor 3 and answers on 4.
        command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 >/dev/null', "sh", *FLAGS, f"--user-data-dir={profile}"]
        self._process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        self._numbers = itertools.count(1)
        self._session: dict[str, str] = {}
        self.events: list[Any] = []
        page = self.command("Target.createTarget", url="about:blank")
        self._session = self.command("Target.attachToTarget", **page, flatten=True)
        for domain in ("Runtime", "Network", "Log"):
            self.command(f"{domain}.enable")

    def _receive(self) -> Any:
        message = bytearray()
        while (byte := self._process.stdout.read(1)) != b"\0":
            assert byte, "Chromium has ended"
            message += byte
        return json.loads(message)

    def command(self, method: str, **params: Any) -> Any:
        number = next(self._numbers)
        self._process.stdin.write(
            json.dumps({"id": number, "method": method, "params": params, **self._session}).encode() + b"\0"
        )
        self._process.stdin.flush()
        while (message := self._receive()).get("id") != number:
            self.events.append(message)
        assert "error" not in message, message
        return message["result"]

    def evaluate(self, script: str) -> Any:
        return self.command("Runtime.evaluate", expression=script, returnByValue=True)["result"].get("value")

    def text(self, selector: str) -> str:
        """What a person sees of the element."""
        shown = "element => element?.checkVisibility() ? element.innerText : ''"
        return self.evaluate(f"({shown})(document.querySelector({json.dumps(selector)}))") or ""

    def count(self, selector: str) -> int:
        return self.evaluate(f"document.querySelectorAll({json.dumps(selector)}).length")

    def submit(self, form: str, text: str) -> None:
        self.evaluate(f"document.querySelector('{form} input').value = {json.dumps(text)}")
        self.evaluate(f"document.querySelector('{form} button').click()")

    def screenshot(self, path: Path) -> None:
        whole = {**self.command("Page.getLayoutMetrics")["cssContentSize"], "scale": 1}
        picture = self.command("Page.captureScreenshot", captureBeyondViewport=True, clip=whole)
        path.write_bytes(base64.b64decode(picture["data"]))

    def close(self) -> None:
        """Chromium ends when its pipe closes."""
        self._process.communicate()


def sign_in(page: Browser, url: str, token: str) -> None:
    """To the console of the node at that URL."""
    page.command("Page.navigate", url=url)
    eventually(lambda: page.text("#sign-in"))
    page.submit("#sign-in", token)
    eventually(lambda: page.text("#nodes"))


def cells(page: Browser, table: str) -> list[list[str]]:
    rows = f"[...document.querySelectorAll('{table} tr')]"
    return page.evaluate(f"{rows}.slice(1).map(row => [...row.cells].map(cell => cell.innerText))")
