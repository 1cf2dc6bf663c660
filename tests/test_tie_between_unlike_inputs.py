"""The trial of joins does not take a tie for a join where two inputs list their columns differently."""

import json
from pathlib import Path

from test_right_services import call, stage, write_service


def test_the_least_row_of_two_inputs_with_unlike_columns_is_answered(tmp_path: Path) -> None:
    keep = "if (!best || v < best->v) best = Row{v, id};"
    least = "struct Row { int64_t v, id; TH_FIELDS(v, id) };" + stage(
        "return json(all.n.value()[0]);",
        f"""optional<Row> best; for (auto [id, v] : shops) {keep} for (auto [id, s, v] : pay) {keep}
            if (best) out.n.push_back(*best);""",
        "Rows<card, shop, amount> pay, Rows<shop_id, kind> shops",
        "List<Row> n; TH_FIELDS(n)",
    )
    done = call(write_service(tmp_path, {"least": least}), "least")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["v"] == 7
