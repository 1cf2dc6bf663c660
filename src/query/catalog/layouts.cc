#include "query/catalog/layouts.h"

#include <absl/strings/str_split.h>

#include "query/run/arrays.h"

namespace th::query {
namespace {

// A field is `name:type=usual`. Without a type it is a text. `i` is an integer that is usually zero, `b` a boolean that
// is usually false, `n` an integer, `f` a float, `t` a time, `I` and `S` arrays of integers and strings, `v` a
// vector, and `p` a function.
struct Written {
  Oid oid = 0;
  const char* name = nullptr;
  const char* fields = nullptr;
};

constexpr std::array kWritten{
    Written{1213, "pg_tablespace", "oid:i spcname spcowner:i=10 spcacl:S spcoptions:S"},
    Written{1247, "pg_type",
            "oid:i typname typnamespace:i=11 typowner:i=10 typlen:i typbyval:b typtype=b typcategory typispreferred:b "
            "typisdefined:b=t typdelim=, typrelid:i typsubscript:p typelem:i typarray:i typinput:p typoutput:p "
            "typreceive:p "
            "typsend:p typmodin:p typmodout:p typanalyze:p typalign=i typstorage=p typnotnull:b typbasetype:i "
            "typtypmod:i=-1 typndims:i typcollation:i typdefaultbin typdefault typacl:S"},
    Written{
        1249, "pg_attribute",
        "attrelid:i attname atttypid:i attstattarget:i=-1 attlen:i attnum:i attndims:i attcacheoff:i=-1 atttypmod:i "
        "attbyval:b attalign=i attstorage attcompression= attnotnull:b atthasdef:b atthasmissing:b attidentity= "
        "attgenerated= attisdropped:b attislocal:b=t attinhcount:i attcollation:i attacl:S attoptions:S "
        "attfdwoptions:S attmissingval"},
    Written{1255, "pg_proc",
            "oid:i proname pronamespace:i=11 proowner:i=10 prolang:i procost:f prorows:f provariadic:i prosupport:p "
            "prokind=f "
            "prosecdef:b proleakproof:b proisstrict:b proretset:b provolatile proparallel pronargs:i pronargdefaults:i "
            "prorettype:i proargtypes:v proallargtypes:I proargmodes:S proargnames:S proargdefaults protrftypes:I "
            "prosrc probin prosqlbody proconfig:S proacl:S"},
    Written{1259, "pg_class",
            "oid:i relname relnamespace:i reltype:i reloftype:i relowner:i=10 relam:i relfilenode:i reltablespace:i "
            "relpages:i reltuples:f=-1 relallvisible:i reltoastrelid:i relhasindex:b relisshared:b relpersistence=p "
            "relkind relnatts:i relchecks:i relhasrules:b relhastriggers:b relhassubclass:b relrowsecurity:b "
            "relforcerowsecurity:b relispopulated:b=t relreplident=d relispartition:b relrewrite:i relfrozenxid:i "
            "relminmxid:i relacl:S reloptions:S relpartbound"},
    Written{1261, "pg_auth_members", "roleid:i member:i grantor:i admin_option:b"},
    Written{1262, "pg_database",
            "oid:i=5 datname datdba:i=10 encoding:i=6 datlocprovider=c datistemplate:b datallowconn:b=t "
            "datconnlimit:i=-1 datfrozenxid:i datminmxid:i dattablespace:i=1663 datcollate=C datctype=C daticulocale "
            "datcollversion datacl:S"},
    Written{2224, "pg_sequence",
            "seqrelid:i seqtypid:i seqstart:i seqincrement:i seqmax:i seqmin:i seqcache:i seqcycle:b"},
    Written{2396, "pg_shdescription", "objoid:i classoid:i description"},
    Written{2601, "pg_am", "oid:i amname amhandler amtype"},
    Written{2604, "pg_attrdef", "oid:i adrelid:i adnum:i adbin"},
    Written{2606, "pg_constraint",
            "oid:i conname connamespace:i=2200 contype=p condeferrable:b condeferred:b convalidated:b=t conrelid:i "
            "contypid:i conindid:i conparentid:i confrelid:i confupdtype confdeltype confmatchtype conislocal:b=t "
            "coninhcount:i connoinherit:b=t conkey:I confkey:I conpfeqop:I conppeqop:I conffeqop:I confdelsetcols:I "
            "conexclop:I conbin"},
    Written{2608, "pg_depend", "classid:i objid:i objsubid:i refclassid:i refobjid:i refobjsubid:i deptype"},
    Written{2609, "pg_description", "objoid:i classoid:i objsubid:i description"},
    Written{2610, "pg_index",
            "indexrelid:i indrelid:i indnatts:i indnkeyatts:i indisunique:b indnullsnotdistinct:b indisprimary:b "
            "indisexclusion:b indimmediate:b=t indisclustered:b indisvalid:b=t indcheckxmin:b indisready:b=t "
            "indislive:b=t indisreplident:b indkey:v indcollation:v indclass:v indoption:v indexprs indpred"},
    Written{2611, "pg_inherits", "inhrelid:i inhparent:i inhseqno:i inhdetachpending:b"},
    Written{2612, "pg_language",
            "oid:i lanname lanowner:i lanispl:b lanpltrusted:b lanplcallfoid:i laninline:i lanvalidator:i lanacl:S"},
    Written{2615, "pg_namespace", "oid:i nspname nspowner:i=10 nspacl:S"},
    Written{2616, "pg_opclass",
            "oid:i opcmethod:i opcname opcnamespace:i opcowner:i opcfamily:i opcintype:i opcdefault:b opckeytype:i"},
    Written{2618, "pg_rewrite", "oid:i rulename ev_class:i ev_type ev_enabled is_instead:b ev_qual ev_action"},
    Written{
        2620, "pg_trigger",
        "oid:i tgrelid:i tgparentid:i tgname tgfoid:i tgtype:i tgenabled tgisinternal:b tgconstrrelid:i "
        "tgconstrindid:i tgconstraint:i tgdeferrable:b tginitdeferred:b tgnargs:i tgattr:v tgargs tgqual tgoldtable "
        "tgnewtable"},
    Written{3079, "pg_extension",
            "oid:i extname extowner:i extnamespace:i extrelocatable:b extversion extconfig:I extcondition:S"},
    Written{3118, "pg_foreign_table", "ftrelid:i ftserver:i ftoptions:S"},
    Written{3256, "pg_policy", "oid:i polname polrelid:i polcmd polpermissive:b polroles:I polqual polwithcheck"},
    Written{3350, "pg_partitioned_table",
            "partrelid:i partstrat partnatts:i partdefid:i partattrs:v partclass:v partcollation:v partexprs"},
    Written{3381, "pg_statistic_ext",
            "oid:i stxrelid:i stxname stxnamespace:i stxowner:i stxstattarget:i stxkeys:v stxkind:S stxexprs"},
    Written{3456, "pg_collation",
            "oid:i collname collnamespace:i=11 collowner:i=10 collprovider collisdeterministic:b=t collencoding:i=-1 "
            "collcollate collctype colliculocale collversion"},
    Written{3501, "pg_enum", "oid:i enumtypid:i enumsortorder:f enumlabel"},
    Written{3541, "pg_range",
            "rngtypid:i rngsubtype:i rngmultitypid:i rngcollation:i rngsubopc:i rngcanonical rngsubdiff"},
    Written{6104, "pg_publication",
            "oid:i pubname pubowner:i puballtables:b pubinsert:b pubupdate:b pubdelete:b pubtruncate:b pubviaroot:b"},
    Written{6106, "pg_publication_rel", "oid:i prpubid:i prrelid:i prqual prattrs:v"},
    Written{6237, "pg_publication_namespace", "oid:i pnpubid:i pnnspid:i"},
    Written{12000, "pg_roles",
            "rolname rolsuper:b rolinherit:b=t rolcreaterole:b rolcreatedb:b rolcanlogin:b rolreplication:b "
            "rolconnlimit:i=-1 rolpassword rolvaliduntil:t rolbypassrls:b rolconfig:S oid:i"},
    Written{12014, "pg_user",
            "usename usesysid:i usecreatedb:b usesuper:b userepl:b usebypassrls:b passwd valuntil:t useconfig:S"},
    Written{12028, "pg_views", "schemaname viewname viewowner definition"},
    Written{12033, "pg_tables",
            "schemaname tablename tableowner tablespace hasindexes:b hasrules:b hastriggers:b rowsecurity:b"},
    Written{12038, "pg_matviews",
            "schemaname matviewname matviewowner tablespace hasindexes:b ispopulated:b definition"},
    Written{12043, "pg_indexes", "schemaname=public tablename indexname tablespace indexdef"},
    Written{12104, "pg_settings",
            "name setting unit category short_desc extra_desc context=user vartype=string source min_val max_val "
            "enumvals:S boot_val reset_val sourcefile sourceline:n pending_restart:b"},
    Written{12161, "pg_stat_user_tables",
            "relid:n schemaname=public relname seq_scan:n seq_tup_read:n idx_scan:n idx_tup_fetch:n n_tup_ins:n "
            "n_tup_upd:n n_tup_del:n n_tup_hot_upd:n n_live_tup:n n_dead_tup:n n_mod_since_analyze:n "
            "n_ins_since_vacuum:n last_vacuum:t last_autovacuum:t last_analyze:t last_autoanalyze:t vacuum_count:n "
            "autovacuum_count:n analyze_count:n autoanalyze_count:n"},
    Written{12200, "pg_get_keywords", "word catcode"},
    Written{13250, "character_sets",
            "character_set_catalog character_set_schema character_set_name=UTF8 character_repertoire=UCS "
            "form_of_use=UTF8 default_collate_catalog default_collate_schema default_collate_name"},
    Written{
        13295, "columns",
        "table_catalog table_schema table_name column_name ordinal_position:n column_default is_nullable data_type "
        "character_maximum_length:n character_octet_length:n numeric_precision:n numeric_precision_radix:n "
        "numeric_scale:n datetime_precision:n interval_type interval_precision:n character_set_catalog "
        "character_set_schema character_set_name collation_catalog collation_schema collation_name domain_catalog "
        "domain_schema domain_name udt_catalog udt_schema=pg_catalog udt_name scope_catalog scope_schema scope_name "
        "maximum_cardinality:n dtd_identifier is_self_referencing=NO is_identity=NO identity_generation "
        "identity_start identity_increment identity_maximum identity_minimum identity_cycle=NO is_generated=NEVER "
        "generation_expression is_updatable=NO"},
    Written{13300, "constraint_column_usage",
            "table_catalog table_schema=public table_name column_name constraint_catalog constraint_schema=public "
            "constraint_name"},
    Written{13329, "key_column_usage",
            "constraint_catalog constraint_schema=public constraint_name table_catalog table_schema=public table_name "
            "column_name ordinal_position:n position_in_unique_constraint:n"},
    Written{13339, "referential_constraints",
            "constraint_catalog constraint_schema constraint_name unique_constraint_catalog unique_constraint_schema "
            "unique_constraint_name match_option update_rule delete_rule"},
    Written{13382, "schemata",
            "catalog_name schema_name schema_owner default_character_set_catalog default_character_set_schema "
            "default_character_set_name sql_path"},
    Written{13411, "table_constraints",
            "constraint_catalog constraint_schema=public constraint_name table_catalog table_schema=public table_name "
            "constraint_type is_deferrable=NO initially_deferred=NO enforced=YES nulls_distinct"},
    Written{13416, "table_privileges",
            "grantor grantee table_catalog table_schema=public table_name privilege_type=SELECT is_grantable=NO "
            "with_hierarchy=YES"},
    Written{13425, "tables",
            "table_catalog table_schema table_name table_type self_referencing_column_name reference_generation "
            "user_defined_type_catalog user_defined_type_schema user_defined_type_name is_insertable_into=NO "
            "is_typed=NO commit_action"},
    Written{13483, "views",
            "table_catalog table_schema table_name view_definition check_option is_updatable is_insertable_into "
            "is_trigger_updatable is_trigger_deletable is_trigger_insertable_into"},
};

Layout::Field field_of(const std::string& written) {
  const std::vector<std::string> halves = absl::StrSplit(written, '=');
  const std::vector<std::string> parts = absl::StrSplit(halves[0], ':');
  const std::map<std::string, std::pair<Oid, Constant>> types{
      {"i", {oid::kInt4, {Type(), 0}}},
      {"n", {oid::kInt4, {Type()}}},
      {"b", {oid::kBool, {{Kind::boolean}, 0}}},
      {"f", {oid::kFloat8, {{Kind::real}}}},
      {"t", {oid::kTimestampTz, {{Kind::time}}}},
      {"p", {oid::kRegProc, {kRegProc, 0, "-"}}},
      {"v", {oid::kInt2Vector, {kVector}}},
      {"I", {find_pg_type(oid::kInt8)->array, {array_of(Type())}}},
      {"S", {find_pg_type(oid::kText)->array, {array_of(kText)}}},
      {"", {oid::kText, {kText}}}};
  auto [oid, usual] = types.at(parts.size() == 2 ? parts[1] : "");
  if (halves.size() == 2) usual = read_as({kText, 0, halves[1]}, usual.type.kind).value_or(usual);
  return {parts[0], oid, std::move(usual)};
}

}  // namespace

std::span<const Layout> layouts() {
  static const auto* const kLayouts = [] {
    auto* const all = new std::vector<Layout>;
    for (const auto [oid, name, fields] : kWritten) {
      Layout& layout = all->emplace_back(oid, oid > kInformationSchema.oid ? kInformationSchema : kPgCatalog, name);
      for (const auto field : absl::StrSplit(fields, ' ')) layout.fields.push_back(field_of(std::string(field)));
    }
    return all;
  }();
  return *kLayouts;
}

}  // namespace th::query
