// Asks through a pool, and prints the answers as JSON. The environment says where.
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ max: 2 });
  const sql = "select * from payments where id = any($1) and ts > $2 and merchant <> $3 and ok = $4 order by id limit $5";
  const values = [[1, 2, 3], new Date("2026-03-01T08:00:00Z"), "it's", false, 5];
  const named = await Promise.all([1, 2, 3].map(() => pool.query({ name: "same", text: sql, values })));
  const refused = await pool.query("drop table payments").catch((error) => error.code);
  const several = await pool.query("select count(*) from payments; select max(ts) - min(ts) as span from payments where id < 3");
  console.log(JSON.stringify({ named: named.map((one) => one.rows), refused, several: several.map((one) => one.rows) }));
  await pool.end();
}

main();
