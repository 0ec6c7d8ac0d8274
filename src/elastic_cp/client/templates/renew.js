const waitMs = 1000 * document.currentScript.dataset.seconds;
const FOCUSABLE = "main a, main button, main summary";

async function renew() {
  let excuse = "text is selected";
  try {
    const answer = await fetch(location.href, { signal: AbortSignal.timeout(15000) });
    if (answer.status === 401) return location.reload();
    if (!answer.ok) throw new Error(answer.statusText);
    const page = new DOMParser().parseFromString(await answer.text(), "text/html");
    if (!page.getElementById("stale")) throw new Error("another page");
    for (const { id } of document.querySelectorAll("details[open]")) {
      page.getElementById(id)?.setAttribute("open", "");
    }
    if (getSelection().isCollapsed) {
      const focused = document.activeElement;
      document.querySelector("main").replaceChildren(...page.querySelector("main").children);
      [...document.querySelectorAll(FOCUSABLE)].find((own) => own.isEqualNode(focused))?.focus({ preventScroll: true });
      document.title = page.title;
      excuse = "";
    }
  } catch {
    excuse = "the cluster does not answer";
  }
  document.getElementById("stale").textContent = excuse && `Not renewed while ${excuse}.`;
  setTimeout(renew, waitMs);
}

history.replaceState(null, ""); // So Back asks for a refused form's page, and does not post it again.
if (waitMs) setTimeout(renew, waitMs);
