// The public API, over HTTP/JSON.

import { $ } from "./view.js";

const timeoutMs = 10_000;
const refreshMs = 1000;

const significantDigits = (number) => number.replace(/e.*|[-.]/gi, "").replace(/^0+|0+$/g, "");
const isRounded = (value, source) => Math.abs(value) > Number.MAX_SAFE_INTEGER || significantDigits(source) !== significantDigits(String(value));
const isRespelled = (value, source) => /\.\d*0$/.test(source) || (/e/.test(String(value)) && !/e/i.test(source));

// exact keeps a number that a double would round, respell, or cannot hold, such as one in an effect's arguments.
const exact = (_, value, context) =>
  typeof value === "number" && context && (isRounded(value, context.source) || isRespelled(value, context.source)) ? JSON.rawJSON(context.source) : value;

export const parse = (text) => JSON.parse(text, exact);

function unanswered() {
  throw Object.assign(new Error("the gateway has not answered"), { unanswered: true });
}

let cluster = ""; // the first that has answered

// An approver's token may read the approvals, and not the status. That is no trouble, and the page then shows nothing else.
const mayRead = new Map();
export const onlyApproves = () => mayRead.get("ListApprovals") === true && mayRead.get("GetStatus") === false;

function noteRights(method, status) {
  if (status === 200 || status === 403) mayRead.set(method, status === 200);
  if (status === 401 || status === 403) $("sign-in").hidden = false;
  if (status === 401) mayRead.clear();
  document.body.classList.toggle("only-approvals", onlyApproves());
}

export async function call(method, request = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`../v1/${method}`, {
    method: "POST",
    body: JSON.stringify(request),
    headers: { "Sluice-Cluster": cluster, ...(token && { Authorization: `Bearer ${token}` }) },
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(unanswered);
  cluster ||= response.headers.get("Sluice-Cluster") ?? "";
  if (token === sessionStorage.getItem("token")) noteRights(method, response.status);
  const body = await response.text().then(parse).catch(unanswered);
  if (!response.ok) throw Object.assign(new Error(body.message), { code: body.code, forbidden: response.status === 403, unanswered: body.code === "UNAVAILABLE" });
  return body;
}

const troubles = new Map();

// Nothing moves while somebody aims, or a click would land on another row.
const aimMs = 1500;
let aimedAt = -aimMs;
let aimedSince;
const aims = () => performance.now() - aimedAt < aimMs;
document.addEventListener("pointermove", () => {
  if (!aims()) aimedSince = performance.now();
  aimedAt = performance.now();
  $("held-still").hidden = aimedAt - aimedSince < refreshMs;
});

// keep runs refresh a second after it last ended, while the page is visible. It returns what runs it at once.
export function keep(refresh) {
  const once = async () => {
    try {
      await refresh();
      troubles.delete(refresh);
    } catch (error) {
      troubles.set(refresh, error);
    }
    const errors = [...troubles.values()].filter((error) => !(error.forbidden && onlyApproves()));
    const reasons = [...new Set(errors.map((error) => error.message))].join("; ");
    $("trouble").textContent = reasons && `Not up to date: ${reasons}`;
    document.body.classList.toggle("stale", reasons !== "");
  };
  const loop = async () => {
    if (!document.hidden && !aims()) {
      $("held-still").hidden = true;
      await once();
    }
    setTimeout(loop, refreshMs);
  };
  loop();
  return once;
}

$("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  mayRead.clear();
  event.target.reset();
  event.target.hidden = true;
  $("sign-out").hidden = false;
};

$("sign-out").hidden = !sessionStorage.getItem("token");
$("sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};
