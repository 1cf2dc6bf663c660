"""A route with a plain # is refused, and not cut there, also behind a proxy that rewrites the path."""

from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from test_proxy import nginx, payments  # noqa: F401


@pytest.mark.parametrize(
    "proxy_pass",
    [pytest.param("http://tallyhost;", id="manual"), pytest.param("http://tallyhost/;", id="decoding")],
)
def test_a_hash_sign_in_a_route_answers_for_no_other_key(
    payments: Cluster,  # noqa: F811
    tmp_path: Path,
    proxy_pass: str,
) -> None:
    payments.insert("paid", [{"payee": "Acme#2", "cents": 55}])
    with nginx(payments, tmp_path, proxy_pass) as url:
        flags = ["--url", url, "--token", payments.token, "--deadline-ms", 30000]
        done = tallyhost("call", "paid/to/Acme#2", *flags, check=False)
    assert '"bad_argument"' in done.stdout or "a proxy has changed the path" in done.stderr
