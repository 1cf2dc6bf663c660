// All text reaches the page as text nodes or attributes, never as markup.

const POLL_MS = 2000;
const WINDOW_POLLS = 5;
const CHART_POINTS = 90;
const SLOWEST_SHOWN = 10;

const find = (selector) => document.querySelector(selector);
const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
const rate = (value) => number(value, value < 10 ? 1 : 0);
const millis = (seconds) => (seconds === null ? "–" : `${number(seconds * 1000, 1)} ms`);
const sum = (list, pick) => list.reduce((total, item) => total + pick(item), 0);

function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${number(size / 1024 ** power, 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function table(headings, rows) {
  if (rows.length === 0) return make("span", { className: "faint" }, "None");
  const line = (tag, cells) => make("tr", {}, ...cells.map((cell) => make(tag, {}, cell)));
  return make("table", {}, line("th", headings), ...rows.map((row) => line("td", row)));
}

async function get(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(10000) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}

// ---- The cluster

function nodeState(node) {
  if (node.state === "removed") return ["notice", "removed"];
  if (!node.reachable) return ["critical", "unreachable"];
  if (!node.ready) return ["warning", "not ready"];
  return node.slow ? ["warning", "slow"] : ["good", node.state];
}

function showNodes({ nodes, partitions }) {
  const rows = nodes.map((node) => {
    const [tone, state] = nodeState(node);
    const held = partitions.filter((partition) => partition.replicas.includes(node.id));
    const led = held.filter((partition) => partition.leader === node.id);
    const status = make("span", {}, make("i", { className: `cell ${tone}` }), ` ${state}`);
    const free = node.reachable ? bytes(node.free_bytes) : "–";
    const ledRows = number(sum(led, (partition) => partition.rows));
    return [node.id, status, node.role, node.zone || "–", node.url, led.length, held.length, ledRows, free];
  });
  const headings = ["Node", "State", "Role", "Zone", "URL", "Leads", "Holds", "Rows led", "Disk free"];
  find("#nodes").replaceChildren(table(headings, rows));
}

function partitionCell({ id, leader, preferred, epoch, replicas, lagging, rows }) {
  const tone = leader === null ? "critical" : lagging.length ? "warning" : leader === preferred ? "good" : "notice";
  const lag = lagging.length ? `, lagging on ${lagging.join(", ")}` : "";
  const title = `Partition ${id}: epoch ${epoch}, ${number(rows)} rows, on nodes ${replicas.join(", ")}${lag}`;
  return make("i", { className: `cell ${tone}`, title });
}

function showMap({ nodes, partitions }) {
  const lines = [null, ...nodes.map((node) => node.id)].flatMap((leader) => {
    const cells = partitions.filter((partition) => partition.leader === leader).map(partitionCell);
    const label = leader === null ? "No leader" : `Node ${leader}`;
    return cells.length ? [make("span", {}, label), make("div", {}, ...cells)] : [];
  });
  find("#map").replaceChildren(...lines);
}

function showCluster(cluster) {
  const { node, partitions, replicas, problems } = cluster;
  const rows = number(sum(partitions, (partition) => partition.rows));
  find("#summary").textContent = `${rows} rows in ${partitions.length} partitions × ${replicas}, seen from node ${node}`;
  const notes = problems.map(({ severity, what, advice }) =>
    make("p", { className: `note ${severity}` }, make("b", {}, what), make("br"), advice),
  );
  find("#problems").replaceChildren(...(notes.length ? notes : [make("p", { className: "note good" }, "All is well.")]));
  showNodes(cluster);
  showMap(cluster);
}

function showServices({ services }) {
  const rows = services.map(({ name, version, artifact, deployed_us, deployed_by, tables }) => {
    const when = new Date(deployed_us / 1000).toUTCString();
    return [name, version, artifact.slice(0, 12), when, deployed_by, tables.join(", ")];
  });
  find("#services").replaceChildren(table(["Service", "Version", "Artifact", "Deployed", "By", "Tables"], rows));
}

// ---- Rates, from the growth of each node's counters

const samples = [];
const history = { calls: [], refusals: [], latency: [], writes: [] };

// A node that restarted counts from zero again, and one that did not answer both times is left out.
function growth(before, after) {
  const grown = (old, now) => (now >= (old ?? 0) ? now - (old ?? 0) : now);
  const routes = new Map();
  let written = 0;
  for (const node of after.nodes) {
    const earlier = before.nodes.find(({ id }) => id === node.id);
    if (!earlier) continue;
    written += grown(earlier.written_rows, node.written_rows);
    for (const { service, route, refused, buckets } of node.routes) {
      const old = earlier.routes.find((other) => other.service === service && other.route === route);
      const key = `${service} ${route}`;
      const total = routes.get(key) ?? { service, route, refused: 0, buckets: buckets.map(() => 0) };
      total.refused += grown(old?.refused, refused);
      buckets.forEach((count, at) => (total.buckets[at] += grown(old?.buckets[at], count)));
      routes.set(key, total);
    }
  }
  return { routes: [...routes.values()], written, seconds: (after.at - before.at) / 1000 };
}

// Interpolates within a bucket, as Prometheus does.
function quantile(share, buckets, bounds) {
  let rank = share * sum(buckets, Number);
  if (rank === 0) return null;
  for (const [at, bound] of bounds.entries()) {
    const lower = bounds[at - 1] ?? 0;
    if (rank <= buckets[at]) return lower + ((bound - lower) * rank) / buckets[at];
    rank -= buckets[at];
  }
  return bounds.at(-1);
}

function chart(name, value, text) {
  const values = (history[name] = [...history[name], value].slice(-CHART_POINTS));
  const top = Math.max(...values) || 1;
  const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
  line.setAttribute("points", values.map((each, at) => `${at},${98 - (90 * each) / top}`).join(" "));
  const picture = find(`#${name} svg`);
  picture.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 1)} 100`);
  picture.setAttribute("preserveAspectRatio", "none");
  picture.replaceChildren(line);
  find(`#${name} b`).textContent = text;
}

function showActivity(activity) {
  samples.push({ ...activity, at: performance.now() });
  if (samples.length > WINDOW_POLLS + 1) samples.shift();
  if (samples.length < 2) return;
  const { routes, written, seconds } = growth(samples[0], samples.at(-1));
  const bounds = activity.bounds_s;
  const all = [...bounds, Infinity].map((_, at) => sum(routes, ({ buckets }) => buckets[at]));
  const perSecond = (name, count) => chart(name, count / seconds, rate(count / seconds));
  perSecond("calls", sum(all, Number));
  perSecond("refusals", sum(routes, ({ refused }) => refused));
  perSecond("writes", written);
  const slow = quantile(0.99, all, bounds);
  chart("latency", slow ?? 0, millis(slow));
  const rows = routes.map(({ service, route, refused, buckets }) => [
    service || "–",
    route || "(no route)",
    rate(sum(buckets, Number) / seconds),
    rate(refused / seconds),
    ...[0.5, 0.99].map((share) => millis(quantile(share, buckets, bounds))),
  ]);
  find("#routes").replaceChildren(table(["Service", "Route", "Calls/s", "Refusals/s", "Median", "99th"], rows));
}

// ---- One call

async function showReceipt(id) {
  const place = find("#receipt");
  try {
    const { artifact, partitions } = await get(`/v1/calls/${encodeURIComponent(id)}/receipt`);
    const slowest = partitions.sort((a, b) => b.run_us - a.run_us).slice(0, SLOWEST_SHOWN);
    const rows = slowest.map((one) => [one.id, one.node, one.epoch, one.index, number(one.rows), `${one.run_us} µs`]);
    const read = `${number(sum(partitions, (one) => one.rows))} rows from ${partitions.length} partitions`;
    place.replaceChildren(
      make("p", {}, `Artifact ${artifact.slice(0, 12)} read ${read}. The slowest:`),
      table(["Partition", "Node", "Epoch", "Index", "Rows", "Time"], rows),
    );
  } catch (error) {
    place.replaceChildren(make("p", {}, `${id}: ${error.message}`));
  }
}

// ---- The page

let timer;

function showPage(error = "") {
  const signedIn = sessionStorage.getItem("token") !== null;
  find("#sign-in").hidden = signedIn;
  for (const part of ["main", "#summary", "#sign-out"]) find(part).hidden = !signedIn;
  Object.assign(find("#error"), { hidden: !error, textContent: error });
}

async function poll() {
  if (sessionStorage.getItem("token") === null) return showPage();
  try {
    const [cluster, services, activity] = await Promise.all(["/v1/cluster", "/v1/services", "/v1/activity"].map(get));
    showCluster(cluster);
    showServices(services);
    showActivity(activity);
    showPage();
  } catch (error) {
    if (error.status === 401) {
      sessionStorage.clear();
      return showPage(`Not signed in: ${error.message}.`);
    }
    showPage(`What is shown may be out of date: ${error.message}.`);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_MS);
}

function onSubmit(form, action) {
  find(form).addEventListener("submit", (event) => {
    event.preventDefault();
    action(find(`${form} input`).value.trim());
  });
}

onSubmit("#find-call", showReceipt);
onSubmit("#sign-in", (token) => {
  find("#sign-in").reset();
  sessionStorage.setItem("token", token);
  poll();
});
find("#sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  location.reload();
});
poll();
