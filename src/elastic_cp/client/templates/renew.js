const waitMs = 1000 * document.currentScript.dataset.seconds;

async function renew() {
  let excuse = "text is selected";
  try {
    const answer = await fetch(location.href, { signal: AbortSignal.timeout(15000) });
    if (answer.status === 401) return location.reload();
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    for (const { id } of document.querySelectorAll("details[open]")) {
      page.getElementById(id)?.setAttribute("open", "");
    }
    const fresh = [...page.querySelector("main").children];
    if (getSelection().isCollapsed) {
      document.querySelector("main").replaceChildren(...fresh);
      excuse = "";
    }
  } catch {
    excuse = "the dashboard does not answer";
  }
  document.getElementById("stale").textContent = excuse && `Not renewed while ${excuse}.`;
  setTimeout(renew, waitMs);
}

setTimeout(renew, waitMs);
