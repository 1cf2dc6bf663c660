#pragma once

#include "catalog/changes.h"

// How a table's columns change. See rows/column/history.h for what a schema remembers of that.
//
// The catalog cannot tell whether a change breaks a service, since that takes its manifest. The node that asks finds
// out, and says by a *mark* what it has looked at. If that is no longer so, the change is refused with a retryable
// error. A deploy does the same for its tables. So whichever of the two comes second has been checked against the
// first.
namespace th {

// The schema that the change gives its table, which is the present one for a repeat. DefineTable may append nullable
// columns, widen an int32 or a decimal's precision, allow nulls, and set what is not a column or a key. Anything else
// is Code::conflict.
Result<Schema> schema_after(const TableInfo& table, const DefineTable& define);
Result<Schema> schema_after(const TableInfo& table, const RenameColumn& rename);
Result<Schema> schema_after(const TableInfo& table, const DropColumn& drop);
// That of a stage. Each column that the table has too keeps its former names, and its id if its values are the same.
// `new_era` is one that no schema of the table has had. See Heritage.
Schema schema_of_stage(const TableInfo& table, const Schema& wanted, Level level, std::uint64_t new_era = UINT64_MAX);
// For a table's schema and its stage's: whether the versions of its deleted rows end with the swap,
bool forgets_deleted(const Schema& now, const Schema& next);
// and whether they would not, but for lying in the partitions of another column.
bool strands_deleted(const Schema& now, const Schema& next);

// Whether it does more than add columns under names of their own.
bool changes_columns(const Schema& now, const Schema& next);

// Of the table's definition, and of the live services that may read it. Never zero.
std::uint64_t readers_mark(const Catalog& catalog, const std::string& name);
// Of the changes that the columns of these tables have had. Zero without any.
std::uint64_t columns_mark(const Catalog& catalog, const std::vector<std::string>& tables);
Result<> check_readers_mark(const Catalog& catalog, const std::string& name, std::uint64_t checked);
// It also counts the changes that are on their way to the partitions.
Result<> check_columns_mark(const Catalog& catalog, const std::vector<std::string>& tables, std::uint64_t checked);

// For a version that is deployed now.
void note_seen_tables(const Catalog& catalog, ServiceVersion& version);
// The table's columns by the names and the types that they had at the version's deploy, with the holes and the nulls
// that they have now. It lies in `scratch`, unless it is the table's own.
const Schema& schema_seen_by(const ServiceVersion& version, const std::string& name, const TableInfo& table,
                             Schema& scratch);
// The columns that SQL has. One that is about to allow nulls does so already.
Schema schema_for_queries(const Catalog& catalog, const std::string& name);

// Whether the table has been given a new schema since the version's deploy.
bool predates_schema(const ServiceVersion& version, const std::string& name, const TableInfo& table);
// The version as it will be once the table, which is `now`, has become `next`. See TableMoment::lost_names.
ServiceVersion carried_over(ServiceVersion version, const std::string& name, const TableInfo& now,
                            const TableInfo& next);
// Equal for partition columns whose equal values are the same key, and so lie in the same partition.
abi::KeyType key_type(const Column& key);
// These two take schemas by the names of one version. They say whether its keys are still of the same column,
bool keeps_key(const Column& key, const Column& next_key);
// and whether a key's rows still come in that order.
bool keeps_order(const RowOrder& order, const Schema& next);

// For a table that is dropped. See Catalog::former_keys and former_orders.
void note_former_table(Catalog& catalog, const std::string& name, const Schema& schema);
// For one that is about to be replaced by a stage with a new schema.
void note_new_schema(Catalog& catalog, const std::string& name, const TableInfo& now, const TableInfo& next);
// Each fails with the cause if the version is noted to have had another partition column than this schema, by its own
// names, or another order.
Result<> check_former_key(const Catalog& catalog, const ServiceVersion& version, const std::string& name,
                          const Schema& seen);
Result<> check_former_order(const Catalog& catalog, const ServiceVersion& version, const std::string& name,
                            const Schema& seen);
void inherit_former_orders(Catalog& catalog, const ServiceVersion& earlier, const ServiceVersion& heir);

// For apply_change(). DefineTable's is for a table that exists.
Result<> alter_table(Catalog& catalog, const DefineTable& define);
Result<> run(Catalog& catalog, const RenameColumn& rename);
Result<> run(Catalog& catalog, const DropColumn& drop);

}  // namespace th
