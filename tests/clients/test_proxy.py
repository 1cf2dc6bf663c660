"""The manual's set-up for nginx, taken from the manual."""

import contextlib
import json
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

import pytest
import tallyhost as python
from harness import ROOT, Cluster, Ports, Response, eventually, send, tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr PartitionColumn<"paid.payee", std::string> payee;
constexpr Column<"paid.cents", std::int64_t> cents;
struct Paid {
  struct Args { std::vector<std::string> payees; TH_FIELDS(payees) };
  struct Partial { Sum<> sum; TH_FIELDS(sum) };
  static Plan handle(const Request&, const Args& args) { return scan(payee.in(args.payees)); }
  static void partition(Rows<cents> rows, Partial& out) { for (auto [value] : rows) out.sum += value; }
  static Response reduce(const Args&, const Partial& all) { return json(all.sum); }
};
struct PaidToOne {
  struct Args { Slug name; TH_FIELDS(name) };
  static Plan handle(const Request&, const Args& args) { return scan(payee == args.name).run<Paid>({{args.name}}); }
};
TH_ROUTE("GET /to/{name}", PaidToOne);
TH_ROUTE("GET /to", Paid);
"""
PAID = {"Acme, Inc.": 100, "Acme": 7, "/9jQ": 200, "9jQ": 3, "a.b_c-d~": 50, "...": 60}
# Only the query can name the others.
BY_PATH = {**PAID, "Acme, Inc.": "bad_argument", "/9jQ": "bad_argument"}


@pytest.fixture(scope="module")
def payments(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("paid")
    (folder / "paid.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "paid.wasm")
    columns = [{"name": "payee", "type": "string"}, {"name": "cents", "type": "int64"}]
    cluster.create_table("paid", {"columns": columns, "partition_by": "payee", "primary_key": ["payee"]})
    cluster.insert("paid", [{"payee": payee, "cents": cents} for payee, cents in PAID.items()])
    cluster.deploy("paid", folder / "paid.wasm")
    return cluster


@contextlib.contextmanager
def nginx(cluster: Cluster, folder: Path, proxy_pass: str = "http://tallyhost;", prefix: bool = False) -> Iterator[str]:
    """Gives a URL. A cache is turned on as well, as it may be for a whole site."""
    site, with_prefix = re.findall(r"```nginx\n(.*?)```", (ROOT / "docs/proxies.md").read_text(), re.DOTALL)
    if prefix:
        site = site[: site.index("server {")] + with_prefix
    for node in cluster.ids:
        site = site.replace(f"node{node}:8080", cluster.url(node).removeprefix("http://"))
    scratch = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    cache = "proxy_cache_path cache keys_zone=site:1m; proxy_cache site; proxy_cache_valid 1h;"
    with contextlib.closing(Ports()) as ports:
        site = site.replace("listen 8080", f"listen 127.0.0.1:{ports.first}").replace("http://tallyhost;", proxy_pass)
        (folder / "nginx.conf").write_text(
            "daemon off; master_process off; pid pid; error_log stderr; events {}"
            f"http {{ access_log off; {scratch} {cache} {site} }}"
        )
        with subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-p", folder, "-c", "nginx.conf"]) as process:
            try:
                url = f"http://127.0.0.1:{ports.first}"
                probe = "/tallyhost/healthz" if prefix else "/healthz"
                eventually(lambda: send(url, "GET", probe).status == 200, "nginx to answer")
                yield url
            finally:
                process.kill()


def ask(
    cluster: Cluster, url: str, method: str, path: str, body: object = None, more: dict[str, str] | None = None
) -> Response:
    headers = {"Authorization": f"Bearer {cluster.token}", "Tallyhost-Deadline-Ms": "30000", **(more or {})}
    return eventually(lambda: [one for one in [send(url, method, path, body, headers)] if not one.retryable])[0]


def sums(cluster: Cluster, url: str) -> dict[str, object]:
    answers = {payee: ask(cluster, url, "GET", f"/services/paid/to/{quote(payee, safe='')}") for payee in PAID}
    return {payee: "bad_argument" if one.status == 400 else one.ok() for payee, one in answers.items()}


def test_the_manuals_set_up_keeps_paths_takes_large_bodies_and_caches_nothing(
    payments: Cluster, tmp_path: Path
) -> None:
    with nginx(payments, tmp_path) as url:
        assert sums(payments, url) == BY_PATH
        assert send(url, "GET", "/services/paid/to/Acme").status == 401
        rows = [{"payee": f"{number:0100}", "cents": 1} for number in range(20_000)]
        assert sum(ask(payments, url, "POST", "/v1/tables/paid/rows", rows).ok().values()) == len(rows)


def test_the_projects_clients_get_no_answer_for_a_decoded_path(payments: Cluster, tmp_path: Path) -> None:
    def answers(url: str) -> dict[str, object]:
        got: dict[str, object] = {}
        for payee in PAID:
            route = f"paid/to/{quote(payee, safe='')}"
            done = tallyhost(
                "call", route, "--deadline-ms=30000", f"--url={url}", "--token", payments.token, check=False
            )
            with python.Client(url, payments.token) as client:
                try:
                    body = client.call(route, method="GET", deadline_ms=30000).json()
                    assert json.loads(done.stdout) == body
                    got[payee] = body if isinstance(body, int) else body["reason"]
                except python.Refused as refusal:
                    got[payee] = refusal.reason
                    assert done.returncode == 1 and "proxy has changed the path" in done.stderr
        return got

    with nginx(payments, tmp_path) as url:
        assert answers(url) == BY_PATH
    with nginx(payments, tmp_path, "http://tallyhost/;") as url:
        assert answers(url) == {**PAID, "Acme, Inc.": "path_changed", "/9jQ": "path_changed"}


def test_a_proxy_that_decodes_the_path_changes_no_answer_to_a_query_or_a_named_path(
    payments: Cluster, tmp_path: Path
) -> None:
    with nginx(payments, tmp_path, "http://tallyhost/;") as url:
        for payee, cents in PAID.items():
            assert ask(payments, url, "GET", f"/services/paid/to?payees={quote(payee, safe='')},").ok() == cents
            path = f"/services/paid/to/{quote(payee, safe='')}"
            named = ask(payments, url, "GET", path, more={"Tallyhost-Path": path})
            assert (named.json()["reason"] == "path_changed") if "%" in path else (named.ok() == cents)


def test_a_proxy_that_decodes_the_path_changes_no_answer(payments: Cluster, tmp_path: Path) -> None:
    """Of any path that has one without the proxy, however it is encoded."""
    with nginx(payments, tmp_path, "http://tallyhost/;") as url:
        for payee in PAID:
            for segment in (quote(payee, safe=""), "".join(f"%{byte:02X}" for byte in payee.encode())):
                direct = ask(payments, payments.url(1), "GET", f"/services/paid/to/{segment}")
                assert (direct.status == 400) == (BY_PATH[payee] == "bad_argument")
                if direct.status != 400:
                    assert direct.ok() == ask(payments, url, "GET", f"/services/paid/to/{segment}").ok() == PAID[payee]


def test_the_manuals_set_up_for_a_prefix_makes_no_invalid_path_valid(payments: Cluster, tmp_path: Path) -> None:
    with nginx(payments, tmp_path, prefix=True) as url:
        for payee in ("Acme", "a.b_c-d~", "..."):
            for segment in (payee, "".join(f"%{byte:02X}" for byte in payee.encode())):
                assert ask(payments, url, "GET", f"/tallyhost/services/paid/to/{segment}").ok() == PAID[payee]
        assert ask(payments, url, "GET", "/tallyhost/services/paid/to?payees=%2F9jQ,").ok() == PAID["/9jQ"]
        for segment in ("%2F9jQ", "/9jQ", "Acme%2F..%2F9jQ", "Acme/../9jQ", ".%2F9jQ"):
            path = f"/services/paid/to/{segment}"
            assert ask(payments, payments.url(1), "GET", path).status in (400, 404)
            assert ask(payments, url, "GET", f"/tallyhost{path}").json()["reason"] == "path_changed"


@pytest.mark.parametrize("member", ["std::string", "std::optional<std::string>", "std::vector<Slug>", "Keys<>"])
def test_a_path_that_binds_free_text_or_a_list_does_not_compile(tmp_path: Path, member: str) -> None:
    (tmp_path / "paid.cc").write_text(
        f"""{SERVICE} struct Free {{
          struct Args {{ {member} name; TH_FIELDS(name) }};
          static Response handle(const Request&, const Args&) {{ return json(0); }}
        }};
        TH_ROUTE("GET /free/{{name}}", Free);"""
    )
    built = tallyhost("build", tmp_path, check=False)
    assert built.returncode != 0
    assert "as a Slug, or take free text and lists from the query or the body" in built.stderr
