# shellcheck shell=bash
# ./dev demo. Running it again reuses the cluster, and the ledger's rows then count as duplicates.

demo_dir=build/demo
demo_window='"from": "2026-03-01T00:00:00Z", "to": "2026-04-01T00:00:00Z"'

# cluster_field PATH: a value of cluster.json, such as ["token"].
cluster_field() { "${conda_env:?}/bin/python" -c "import json; print(json.load(open('$demo_dir/cluster.json'))$1)"; }

# demo_request METHOD PATH CURL_ARGUMENT...: the token goes through standard input, where `ps` cannot see it.
demo_request() {
  echo "Authorization: Bearer $(cluster_field '["token"]')" |
    curl --silent --show-error --fail-with-body --noproxy '*' --retry 5 --header @- --request "$1" \
      "$(cluster_field '["nodes"][0]["url"]')$2" "${@:3}"
}

demo_call() {
  printf '\nPOST /services/risk/%s %s\n' "$1" "$2"
  demo_request POST "/services/risk/$1" --json "$2" --write-out '\n(%{time_total} s)\n'
}

run_demo() {
  local tallyhost=build/bin/tallyhost
  build_product

  say "Starting three nodes in $demo_dir"
  "$tallyhost" cluster up --dir "$demo_dir" --nodes 3 --partitions 60 "$@"

  say "Loading a sample ledger"
  demo_request PUT /v1/tables/activity --json @examples/risk/activity.json >/dev/null
  "$conda_env/bin/python" examples/risk/sample_ledger.py >build/sample-ledger.csv
  "$tallyhost" load --dir "$demo_dir" activity build/sample-ledger.csv

  say "Deploying examples/risk"
  "$tallyhost" deploy --dir "$demo_dir" build/services/risk.wasm

  say "Asking it"
  demo_call summary "{$demo_window}"
  demo_call top-accounts "{$demo_window, \"k\": 3}"
  demo_call top-merchants "{$demo_window, \"k\": 3, \"country\": \"DE\"}"
  demo_call velocity "{$demo_window, \"k\": 3, \"window_s\": 600}"

  say "The cluster is still running. Try"
  cat <<TEXT

  TOKEN=\$(grep -oP '"token": *"\\K[^"]+' $demo_dir/cluster.json)
  curl -H "Authorization: Bearer \$TOKEN" $(cluster_field '["nodes"][0]["url"]')/services/risk/summary \\
    --json '{$demo_window, "min_risk": 900}'
  PGPASSWORD=\$TOKEN psql -U admin -d $(cluster_field '["nodes"][0]["pg_url"]') \\
    -c 'select country, sum(amount) from activity group by 1 order by 2 desc limit 3'

  $tallyhost status --dir $demo_dir
  $tallyhost cluster down --dir $demo_dir
TEXT
}
