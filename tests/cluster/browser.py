"""Drives the viewer in headless Chromium."""

from __future__ import annotations

import os
import shutil
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement

from harness import Json, wait_for

FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1280,940"
)

# Stands between the page and its WebSockets. It records or changes requests, and can keep real frames back for later.
TAP = """
window.tap = {sent: [], kept: [], keeping: false, changes: {}, states: []};
addEventListener("DOMContentLoaded", () => {
  const state = document.getElementById("state");
  const note = () => tap.states.at(-1) === state.dataset.state || tap.states.push(state.dataset.state);
  if (state) new MutationObserver(note).observe(state, {attributes: true});
});
window.WebSocket = class extends WebSocket {
  constructor(...options) {
    super(...options);
    tap.socket = this;
    this.addEventListener("message", (event) => {
      if (!tap.keeping || typeof event.data === "string") return;
      event.stopImmediatePropagation();
      tap.kept.push(() => this.onmessage({data: event.data}));
    });
  }
  send(text) {
    tap.sent.push({...JSON.parse(text), url: this.url});
    super.send(JSON.stringify({...JSON.parse(text), ...tap.changes}));
  }
};
"""


class Browser:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        options = webdriver.ChromeOptions()
        for flag in FLAGS.split() + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        several_downloads = {"profile.default_content_setting_values.automatic_downloads": 1}
        options.add_experimental_option("prefs", {"download.default_directory": str(folder), **several_downloads})
        options.add_experimental_option("excludeSwitches", ["disable-ipc-flooding-protection"])  # As users have it.
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)
        self.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": TAP})

    def __getitem__(self, element_id: str) -> WebElement:
        return self.driver.find_element(By.ID, element_id)

    def run(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def sign_in(self, url: str, token: str) -> None:
        self.driver.get(url)
        self["token"].send_keys(token + "\n")

    def set(self, element_id: str, value: object) -> None:
        script = "const [field, value] = arguments; field.value = value; field.dispatchEvent(new Event('change'));"
        self.run(script, self[element_id], str(value))

    def wait_for_state(self, state: str) -> None:
        wait_for(lambda: self["state"].get_attribute("data-state") == state, f"the state {state}")

    def wait_for_frame(self, after_seq: int = 0) -> Json:
        """Waits until a later request's final frame is on show as current, and gives that request."""

        def current() -> Json | None:
            state, seq, sent = self.run(
                "const data = (id) => document.getElementById(id).dataset;"
                "return [data('state').state, +data('picture').seq || 0, tap.sent.at(-1)]"
            )
            return dict(sent) if state in ("final", "degraded") and seq > after_seq and seq == sent["seq"] else None

        return wait_for(current, "a current frame")

    def wait_for_slice(self, place: str) -> None:
        wait_for(lambda: place in self["caption"].text and self.states[-1] == "final", f"the slice at {place}")

    def download(self, pattern: str) -> Path:
        """Waits for a whole file. Chromium reserves its name with an empty one, and then renames the download to it."""
        return wait_for(lambda: next((f for f in self.folder.glob(pattern) if f.stat().st_size), None), pattern)

    def copy_link(self) -> str:
        self.run("navigator.clipboard.writeText = async (text) => { tap.copied = text; }")
        self["copy-link"].click()
        return str(wait_for(lambda: self.run("return tap.copied"), "the link"))

    @property
    def states(self) -> list[str]:
        """All that the page has shown."""
        return list(self.run("return tap.states"))

    @property
    def sent(self) -> list[Json]:
        return list(self.run("return tap.sent"))

    @property
    def pixels(self) -> str:
        return str(self.run("return arguments[0].toDataURL()", self["picture"]))

    def close(self) -> list[str]:
        """Leaves a screenshot in the folder. Gives the page's script errors and security violations."""
        self.driver.save_screenshot(str(self.folder / "screenshot.png"))
        log = self.driver.get_log("browser")
        self.driver.quit()
        return [entry["message"] for entry in log if entry["level"] == "SEVERE" and entry["source"] != "network"]
