// All text reaches the page as text nodes or attributes, never as markup.

const POLL_MS = 2000;
const WINDOW_MS = 11_000; // Five polls, if they are answered at once.
const CHART_POINTS = 90;
const RANKED = 10;
const ANSWER_WITHIN_MS = 5000; // A node waits two seconds at most for the others.
const CURRENT_WITHIN_US = 10e6; // A follower that runs and keeps up says so about once a second.

const find = (selector) => document.querySelector(selector);
const number = (value, digits = 0) => value.toLocaleString("en", { maximumFractionDigits: digits });
const rate = (value) => number(value, value < 10 ? 1 : 0);
const sum = (list, pick) => list.reduce((total, item) => total + pick(item), 0);
const highest = (list, pick) => list.filter(pick).toSorted((a, b) => pick(b) - pick(a)).slice(0, RANKED);

// Adds to a list of readings, and drops those that have left the window.
function slide(readings, reading) {
  readings.push(reading);
  while (readings.length > 2 && reading.at - readings[0].at > WINDOW_MS) readings.shift();
}

function duration(seconds) {
  if (seconds === null) return "–";
  const [scale, unit] = seconds < 1e-3 ? [1e6, "µs"] : seconds < 1 ? [1e3, "ms"] : [1, "s"];
  return `${(seconds * scale).toLocaleString("en", { maximumSignificantDigits: 3 })} ${unit}`;
}

function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${number(size / 1024 ** power, 1)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Changes only what differs, so that a poll leaves the keyboard's focus and selected text where they are.
function patch(element, wanted) {
  const children = [...wanted.childNodes];
  while (element.childNodes.length > children.length) element.lastChild.remove();
  for (const [at, child] of children.entries()) {
    const old = element.childNodes[at];
    if (!old) element.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else patch(old, child);
  }
}

const fill = (selector, ...children) => patch(find(selector), make("div", {}, ...children));
const faint = (text) => make("p", { className: "faint" }, text);

function table(headings, rows, otherwise = "None") {
  if (rows.length === 0) return faint(otherwise);
  const line = (tag, cells) => make("tr", {}, ...cells.map((cell, at) => make(tag, { title: headings[at] }, cell)));
  return make("table", {}, line("th", headings), ...rows.map((row) => line("td", row)));
}

function ask(path, method = "GET") {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  return fetch(path, { method, headers, signal: AbortSignal.timeout(ANSWER_WITHIN_MS) });
}

async function get(path) {
  let response, body;
  try {
    response = await ask(path);
    body = await response.json();
  } catch {
    throw new Error("the node that serves this page does not answer");
  }
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return { ...body, at: performance.now() };
}

// ---- The cluster

const reports = [];

// Rows, sizes and loads are told only to those who may read every table.
const isCounted = (partitions) => partitions.every(({ rows }) => rows !== null);
const NOT_COUNTED = "This needs the right to read every table.";

function nodeState(node) {
  if (node.state === "removed") return ["notice", "removed"];
  if (!node.reachable) return ["critical", "unreachable"];
  if (!node.in_touch) return ["critical", "out of touch"];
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
    const ledRows = isCounted(partitions) ? number(sum(led, (partition) => partition.rows)) : "–";
    const release = node.release || "–";
    return [node.id, status, node.role, node.zone || "–", release, node.url, led.length, held.length, ledRows, free];
  });
  const headings = ["Node", "State", "Role", "Zone", "Release", "URL", "Leads", "Holds", "Rows led", "Disk free"];
  fill("#nodes", table(headings, rows));
}

const cpu = (load) => `${(load * 100).toLocaleString("en", { maximumSignificantDigits: 3 })}% of a core`;
const MEASURES = { load: (one) => one.load, size: (one) => one.size_bytes };

// A partition's load is the share of a core that its functions took since the oldest report under the same leader.
// What they took for several partitions at once counts for the node alone.
function addLoads(cluster) {
  slide(reports, { partitions: cluster.partitions, nodes: cluster.nodes, at: cluster.at });
  for (const node of cluster.nodes) {
    const earlier = (report) => report.nodes.find(({ id, reachable }) => id === node.id && reachable);
    const since = reports.find(earlier);
    const elapsed_us = (reports.at(-1).at - since?.at) * 1000;
    node.pooled = elapsed_us > 0 ? Math.max(0, node.pooled_us - earlier(since).pooled_us) / elapsed_us : 0;
  }
  for (const one of cluster.partitions) {
    const since = reports.find(({ partitions }) => partitions[one.id].epoch === one.epoch);
    const elapsed_us = (reports.at(-1).at - since.at) * 1000;
    one.load = elapsed_us > 0 ? Math.max(0, one.run_us - since.partitions[one.id].run_us) / elapsed_us : 0;
  }
}

function partitionCell(one, share) {
  const { id, leader, preferred, epoch, replicas, lagging, rows, size_bytes, load } = one;
  const tone = leader === null ? "critical" : lagging.length ? "warning" : leader === preferred ? "good" : "notice";
  const lag = lagging.length ? `, lagging on ${lagging.join(", ")}` : "";
  const figures = rows === null ? "" : `${number(rows)} rows, ${bytes(size_bytes)}, ${cpu(load)}, `;
  const title = `Partition ${id}: term ${epoch}, ${figures}on nodes ${replicas.join(", ")}${lag}`;
  const cell = make("i", { className: `cell ${tone}`, title });
  if (leader !== null && !lagging.length) cell.style.opacity = 0.2 + 0.8 * share;
  return cell;
}

function showMap({ nodes, partitions }) {
  const measure = MEASURES[find("#shade").value];
  const most = Math.max(...partitions.map(measure));
  const lines = [null, ...nodes.map((node) => node.id)].flatMap((leader) => {
    const led = partitions.filter((one) => one.leader === leader);
    const cells = led.map((one) => partitionCell(one, most ? measure(one) / most : 1));
    const label = leader === null ? "No leader" : `Node ${leader}`;
    return cells.length ? [make("span", {}, label), make("div", {}, ...cells)] : [];
  });
  fill("#map", ...lines);
}

function showRanks({ nodes, partitions }) {
  if (!isCounted(partitions)) {
    for (const { id } of document.querySelectorAll("#ranks div")) fill(`#${id}`, faint(NOT_COUNTED));
    return;
  }
  const totals = nodes.map(({ id, pooled }) => {
    const held = partitions.filter((one) => one.replicas.includes(id));
    const load = pooled + sum(held, (one) => (one.leader === id ? one.load : 0));
    return { id, load, size_bytes: sum(held, MEASURES.size), rows: sum(held, (one) => one.rows) };
  });
  for (const [noun, list] of [["Node", totals], ["Partition", partitions]]) {
    const busiest = highest(list, MEASURES.load).map((one) => [one.id, cpu(one.load)]);
    // Rows that are still in memory have no size yet.
    const byRows = list.toSorted((a, b) => b.rows - a.rows);
    const largest = highest(byRows, (one) => one.rows && one.size_bytes + 1);
    const sizes = largest.map((one) => [one.id, bytes(one.size_bytes), number(one.rows)]);
    const name = `${noun.toLowerCase()}s`;
    const idle = `No function has just run${totals.some(MEASURES.load) ? " over a single one" : ""}.`;
    fill(`#busiest-${name}`, table([noun, "Functions take"], busiest, idle));
    fill(`#largest-${name}`, table([noun, "Size in files", "Rows"], sizes, "There are no rows."));
  }
}

function showStandby({ source, state, lag_us, time, trouble }) {
  const isBehind = state === "following" && lag_us > CURRENT_WITHIN_US;
  const doing = isBehind ? "behind, or its archive has stopped" : state;
  const row = [source, trouble || doing, duration(lag_us === null ? null : lag_us / 1e6), time ?? "–"];
  fill("#archive", table(["Standby of", "State", "Lag", "As of"], [row]));
}

function showArchive({ archive, standby }) {
  if (standby?.source) return showStandby(standby);
  const rows = (archive ? [archive] : []).map(({ destination, lag_us, from, until, encrypted, following, trouble }) => [
    destination,
    trouble || (following ? "current" : "taking a base"),
    duration(lag_us === null ? null : lag_us / 1e6),
    ...[from, until].map((time) => (time && trouble ? `${time}, unconfirmed` : (time ?? "–"))),
    { true: "yes", false: "no" }[encrypted] ?? "–",
  ]);
  const headings = ["Destination", "State", "Lag", "Restores from", "Until", "Encrypted"];
  fill("#archive", table(headings, rows, "None. Start one with: tallyhost archive start"));
}

// The cluster knows a follower only by its lag, which grows while none runs.
function followerState({ copying, lag_us }) {
  if (lag_us <= CURRENT_WITHIN_US) return copying ? "copying" : "current";
  return copying ? "copying, or stopped" : "behind, or stopped";
}

function showFollowed({ sources = [], partitions }) {
  const rows = sources.map((one) => [
    one.table,
    one.name,
    followerState(one),
    duration(one.lag_us / 1e6),
    number(one.rejected),
  ]);
  const headings = ["Table", "Source", "State", "Lag", "Rejected"];
  // Each source's record is in one partition.
  const isWhole = partitions.every((one) => one.counted && one.leader !== null);
  fill(
    "#followed",
    ...(rows.length || isWhole ? [table(headings, rows, "No table follows a database or a topic.")] : []),
    ...(isWhole ? [] : [faint("Some partitions do not answer, so further sources and their lag are not known now.")]),
  );
}

function showCluster(cluster) {
  const { node, partitions, replicas, problems } = cluster;
  const rows = number(sum(partitions, (partition) => partition.rows));
  const uncounted = partitions.filter((partition) => !partition.counted).length;
  const caveat = uncounted ? `, and the rows of ${uncounted} partitions that cannot be counted now` : "";
  const layout = `${partitions.length} partitions × ${replicas}`;
  const summary = `${isCounted(partitions) ? `${rows} rows in ${layout}${caveat}` : layout}, seen from node ${node}`;
  fill("#summary", summary);
  const notes = problems.map(({ severity, what, advice }) =>
    make("p", { className: `note ${severity}` }, make("b", {}, what), make("br"), advice),
  );
  // The cluster reports a follower only after a minute.
  const late = (cluster.sources ?? []).filter(({ lag_us }) => lag_us > CURRENT_WITHIN_US).map((one) => one.table);
  const [tone, verdict] = late.length ? ["notice", `Behind a source: ${late.join(", ")}.`] : ["good", "All is well."];
  fill("#problems", ...(notes.length ? notes : [make("p", { className: `note ${tone}` }, verdict)]));
  addLoads(cluster);
  showNodes(cluster);
  showArchive(cluster);
  showFollowed(cluster);
  showMap(cluster);
  showRanks(cluster);
}

function showServices({ services, hidden }) {
  const rows = services.map(({ name, version, artifact, deployed_us, deployed_by, tables }) => {
    const when = new Date(deployed_us / 1000).toUTCString();
    return [name, version, artifact.slice(0, 12), when, deployed_by, tables.join(", ")];
  });
  const headings = ["Service", "Version", "Artifact", "Deployed", "By", "Tables"];
  const rights = `This token has no right to call or deploy ${hidden} ${hidden === 1 ? "service" : "services"}.`;
  fill(
    "#services",
    ...(rows.length || !hidden ? [table(headings, rows)] : []),
    ...(hidden ? [faint(rights)] : []),
  );
}

// ---- Rates, from the growth of each node's counters

const samples = [];
const history = { calls: [], refusals: [], latency: [], writes: [] };

// Each node's rates are taken over the samples that it is in. One that restarted counts from zero again.
function rates(nodes) {
  const routes = new Map();
  const measured = new Set();
  const failures = (route) => sum(route?.errors ?? [], ({ count }) => count);
  let written = 0;
  for (const node of nodes) {
    const first = samples.find((sample) => sample.nodes.some(({ id }) => id === node.id));
    const seconds = (samples.at(-1).at - first.at) / 1000;
    if (seconds === 0) continue;
    measured.add(node.id);
    const earlier = first.nodes.find(({ id }) => id === node.id);
    const perSecond = (old, now) => (now >= (old ?? 0) ? now - (old ?? 0) : now) / seconds;
    written += perSecond(earlier.written_rows, node.written_rows);
    for (const one of node.routes) {
      const { service, route, buckets } = one;
      const old = earlier.routes.find((other) => other.service === service && other.route === route);
      const key = `${service} ${route}`;
      const total = routes.get(key) ?? { service, route, failed: 0, buckets: buckets.map(() => 0) };
      total.failed += perSecond(failures(old), failures(one));
      buckets.forEach((count, at) => (total.buckets[at] += perSecond(old?.buckets[at], count)));
      routes.set(key, total);
    }
  }
  return { routes: [...routes.values()], written, measured };
}

// Such as "nodes 2, 3", or nothing.
function nameNodes({ nodes }, isNamed) {
  const ids = nodes.filter(({ id, state }) => state !== "removed" && isNamed(id)).map(({ id }) => id);
  return ids.length ? `${ids.length === 1 ? "node" : "nodes"} ${ids.join(", ")}` : "";
}

function showLeftOut(cluster, isIncluded) {
  const which = nameNodes(cluster, (id) => !isIncluded(id));
  find("#left-out").hidden = !which;
  fill("#left-out", `The rates leave out ${which}.`);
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
  fill(`#${name} b`, text);
}

const lastHeard = new Map();

// Counts since each node started, so that they outlast the burst that made them. A silent node keeps its last ones.
function showErrors({ nodes }, cluster) {
  for (const node of nodes) lastHeard.set(node.id, node);
  const totals = new Map();
  for (const { service, route, errors } of [...lastHeard.values()].flatMap((node) => node.routes)) {
    for (const { status, reason, count } of errors) {
      const cells = [service || "–", route || "(no route)", status, reason === "published" ? "from the service" : reason];
      const key = JSON.stringify(cells);
      totals.set(key, { cells, count: count + (totals.get(key)?.count ?? 0) });
    }
  }
  const rows = [...totals.values()].sort((a, b) => b.count - a.count).map((one) => [...one.cells, number(one.count)]);
  const unheard = nameNodes(cluster, (id) => !lastHeard.has(id));
  const silent = nameNodes(cluster, (id) => lastHeard.has(id) && !nodes.some((node) => node.id === id));
  fill(
    "#errors",
    table(["Service", "Route", "Status", "Reason", "Calls"], rows),
    ...(unheard ? [faint(`No answer from ${unheard}, whose refusals and errors are left out.`)] : []),
    ...(silent ? [faint(`No answer from ${silent}, whose refusals and errors are counted as last heard.`)] : []),
  );
}

// Every deployed route has a line, called or not.
function showRoutes({ services }, called, bounds) {
  const deployed = services.flatMap(({ name, routes = [] }) => routes.map((one) => ({ service: name, ...one })));
  const same = (a) => (b) => a.service === b.service && a.route === b.route;
  const all = [...deployed, ...called.filter((one) => !deployed.some(same(one)))];
  const rows = all.map((one) => {
    const { failed, buckets } = called.find(same(one)) ?? { failed: 0, buckets: [] };
    return [
      one.service || "–",
      one.route || "(no route)",
      { true: "yes", false: "no", null: "in some stages" }[one.reuses_partials] ?? "–",
      rate(sum(buckets, Number)),
      rate(failed),
      ...[0.5, 0.99].map((share) => duration(quantile(share, buckets, bounds))),
    ];
  });
  const headings = ["Service", "Route", "Reuses partials", "Answered/s", "Refusals and errors/s", "Median", "99th"];
  fill("#routes", table(headings, rows));
}

function showWarmth({ nodes }) {
  const rows = highest(nodes, (node) => node.cold_replicas).map((node) => [node.id, number(node.cold_replicas)]);
  const warm = "Every node that answers has the stored sums of the calls that repeat.";
  fill("#warmth", table(["Node", "Replicas that lack stored sums"], rows, warm));
}

function showActivity(activity, services, cluster) {
  showErrors(activity, cluster);
  showWarmth(activity);
  // A counter that new rights uncover has not grown from zero, so the rates start again.
  const view = JSON.stringify([services.services.map(({ name }) => name), isCounted(cluster.partitions)]);
  if (samples.some((sample) => sample.view !== view)) samples.length = 0;
  slide(samples, { ...activity, view });
  const { routes, written, measured } = rates(activity.nodes);
  showLeftOut(cluster, (id) => (samples.length < 2 ? lastHeard.has(id) : measured.has(id)));
  if (samples.length < 2) return showRoutes(services, [], []);
  const bounds = activity.bounds_s;
  const all = [...bounds, Infinity].map((_, at) => sum(routes, ({ buckets }) => buckets[at]));
  const show = (name, perSecond) => chart(name, perSecond, rate(perSecond));
  show("calls", sum(all, Number));
  show("refusals", sum(routes, ({ failed }) => failed));
  activity.nodes.some(({ written_rows }) => written_rows === null) ? chart("writes", 0, "–") : show("writes", written);
  const slow = quantile(0.99, all, bounds);
  chart("latency", slow ?? 0, duration(slow));
  showRoutes(services, routes, bounds);
}

// ---- Look-ups, which are read only when asked for

const lookUps = new Map(); // The path of each that is on the page, by its element.

// The token may have lost the right to one.
async function recheckLookUps() {
  for (const [place, path] of lookUps) {
    if (!place.isConnected) {
      lookUps.delete(place);
      continue;
    }
    const response = await ask(path, "HEAD").catch(() => null);
    if (![403, 404, 410].includes(response?.status)) continue;
    lookUps.delete(place);
    place.replaceChildren(faint("This token can no longer read that."));
  }
}

function sourceState({ followed, copy_of, deleting, position, rows }) {
  if (followed) return followed.copying ? "copy unfinished" : `current to ${followed.current_to}`;
  if (copy_of) return `copy of ${copy_of}`;
  return deleting ? "deleting" : position === rows ? "loaded" : "unfinished";
}

async function showSources(name) {
  const place = make("div", {}, faint(`Asking for ${name} …`));
  find("#sources").replaceChildren(place);
  try {
    const path = `/v1/tables/${encodeURIComponent(name)}`;
    const { sources, next } = await get(`${path}/sources`);
    lookUps.set(place, path);
    sources.sort((a, b) => a.name.localeCompare(b.name));
    const rows = sources.map((one) => [one.name, sourceState(one), number(one.position), number(one.rows)]);
    place.replaceChildren(
      table(["Source", "State", "Position", "Rows"], rows, `Table ${name} has no sources.`),
      ...(next ? [faint("There may be more. To see all, run: tallyhost source list")] : []),
    );
  } catch (error) {
    place.replaceChildren(make("p", {}, `${name}: ${error.message}`));
  }
}

// ---- One call

async function showReceipt(id) {
  if (!id) return fill("#receipt", faint("Give a call's id."));
  // An element for each question, so that a late answer to an earlier one is not shown.
  const place = make("div", {}, faint(`Asking for ${id} …`));
  find("#receipt").replaceChildren(place);
  try {
    const path = `/v1/calls/${encodeURIComponent(id)}/receipt`;
    const { partitions } = await get(path);
    lookUps.set(place, path);
    const slowest = partitions.sort((a, b) => b.run_us - a.run_us).slice(0, RANKED);
    // Only those who may read the tables are told the rows.
    const counted = partitions.every((one) => "rows" in one);
    const rowsOf = (one) => (counted ? number(one.rows) : "–");
    const rows = slowest.map((one) => [one.id, duration(one.run_us / 1e6), rowsOf(one), one.node, one.epoch, one.index]);
    const total = counted ? `matched ${number(sum(partitions, (one) => one.rows))} rows in` : "read";
    const distinct = (field) => new Set(partitions.map((one) => one[field])).size;
    const rounds = distinct("round") > 1 ? ` in ${distinct("round")} rounds` : "";
    place.replaceChildren(
      faint(id),
      make("p", {}, `The call ${total} ${distinct("id")} partitions${rounds}. The slowest:`),
      table(["Partition", "Time", "Rows", "Node", "Term", "Index"], rows),
    );
  } catch (error) {
    place.replaceChildren(make("p", {}, `${id}: ${error.message}`));
  }
}

// ---- The page

let timer;
let shown = null; // The cluster on the page, and when it was read.

function showPage(...error) {
  const signedIn = sessionStorage.getItem("token") !== null;
  find("#sign-in").hidden = signedIn;
  find("#sign-out").hidden = !signedIn;
  for (const part of ["main", "#summary"]) find(part).hidden = !signedIn || !shown;
  document.body.classList.toggle("stale", error.length > 0);
  find("#error").hidden = error.length === 0;
  fill("#error", ...error);
}

// A new page, so that nothing of this token's is left for the next.
function signOut(message = "") {
  sessionStorage.clear();
  sessionStorage.setItem("message", message);
  location.reload();
}

// A rate is of the present, so an old one is not shown.
function forgetRates() {
  samples.length = 0;
  for (const name of Object.keys(history)) fill(`#${name} b`, "–");
  fill("#routes", faint("Not known now."));
}

function showFailure(error) {
  forgetRates();
  const name = shown ? `Node ${shown.cluster.node}` : "The node";
  const what = `${name}, which serves this page, ${error.status ? `says: ${error.message}` : "does not answer"}.`;
  if (!shown) return showPage(what);
  const { node: self, nodes } = shown.cluster;
  const alive = nodes.filter(({ id, state, reachable }) => id !== self && state !== "removed" && reachable);
  const others = alive.filter(({ url }) => /^https?:\/\//.test(url));
  const links = others.slice(0, RANKED).flatMap(({ id, url }) => [" ", make("a", { href: url }, `Node ${id}`)]);
  const dated = ` The dimmed figures are from ${shown.at.toLocaleString()}.`;
  showPage(make("b", {}, what), dated, ...(links.length ? [" Try:", ...links] : []));
  find("#problems .good")?.remove();
}

// A node that has lost the catalog's leader still tells the cluster's state, which is then needed most.
async function poll() {
  const answers = await Promise.allSettled(["/v1/cluster", "/v1/services", "/v1/activity"].map(get));
  const [cluster, services, activity] = answers.map((answer) => answer.value);
  const error = answers.find((answer) => answer.reason)?.reason;
  if (error?.status === 401) {
    // The monitoring token opens the state alone.
    const state = cluster && (await get("/v1/cluster").catch(() => null));
    if (!state) return signOut(`Not signed in: ${error.message}.`);
    error.message = "this token opens only the cluster's state";
  }
  if (cluster) {
    shown = { cluster, at: error && error.status !== 401 ? (shown?.at ?? new Date()) : new Date() };
    showCluster(cluster);
  }
  document.body.classList.toggle("cluster-stale", !cluster);
  if (error) {
    showFailure(error);
  } else {
    showServices(services);
    showActivity(activity, services, cluster);
    showPage();
    recheckLookUps();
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
onSubmit("#find-sources", showSources);
onSubmit("#sign-in", (token) => {
  find("#sign-in").reset();
  if (!/^[!-~]+$/.test(token)) return showPage("That is not a token. Paste it without quotes or spaces.");
  sessionStorage.setItem("token", token);
  poll();
});
find("#sign-out").addEventListener("click", () => signOut());
// The browser may bring back a page that it has kept, with what an earlier token was shown.
addEventListener("pageshow", (event) => event.persisted && location.reload());
find("#shade").addEventListener("change", () => showMap(shown.cluster));

const message = sessionStorage.getItem("message");
sessionStorage.removeItem("message");
showPage(...(message ? [message] : []));
if (sessionStorage.getItem("token") !== null) poll();
