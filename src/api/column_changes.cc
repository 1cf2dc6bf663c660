#include "api/column_changes.h"

#include "base/contains.h"
#include "catalog/columns.h"
#include "catalog/staging.h"
#include "deploy/manifest_check.h"
#include "ingest/formats/row_numbers.h"
#include "ingest/sources/column_changes.h"

namespace th {
namespace {

// A table as a change of its columns would leave it.
struct Prospect {
  std::string name;
  TableInfo table;
  bool is_replaced = false;
};

// These give nothing for a change that leaves the columns alone, or that the catalog will refuse.
template <class Change>
std::optional<Prospect> prospect_of(const Catalog& catalog, const Change& change) {
  if constexpr (requires(TableInfo table) { schema_after(table, change); }) {
    const TableInfo* const now = catalog.find_table(change.name);
    Result<Schema> schema = now != nullptr ? schema_after(*now, change) : no_such_table(change.name);
    if (!schema || !changes_columns(now->schema, *schema)) return std::nullopt;
    Prospect next{change.name, *now};
    next.table.schema = *std::move(schema);
    return next;
  }
  return std::nullopt;
}

std::optional<Prospect> prospect_of(const Catalog& catalog, const BeginStage& begin) {
  const TableInfo* const now = catalog.find_table(begin.name);
  const std::optional<Schema>& wanted = *begin.schema;
  if (now == nullptr || !wanted) return std::nullopt;
  Prospect next{begin.name, *now, /*is_replaced=*/true};
  next.table.schema = schema_of_stage(*now, *wanted, catalog.level);
  return next;
}

std::optional<Prospect> prospect_of(const Catalog& catalog, const SwapStage& swap) {
  const StagedTable* const stage = catalog.stage_of(swap.name);
  if (stage == nullptr || stage->table.id != swap.stage || stage->table.version == stage->replaces_version)
    return std::nullopt;
  return Prospect{swap.name, stage->table, /*is_replaced=*/true};
}

std::optional<Prospect> find_prospect(const Catalog& catalog, const CatalogChange& change) {
  return std::visit([&](const auto& asked) { return prospect_of(catalog, asked); }, change);
}

// It asks each live service that reads the table, and then each page of the table's sources.
class ColumnChange : public std::enable_shared_from_this<ColumnChange> {
 public:
  ColumnChange(ApiParts& parts, CatalogChange change, ChangeOrigin origin, bool reuses_names, Done<Unheard> done)
      : parts_(parts),
        change_(std::move(change)),
        origin_(std::move(origin)),
        reuses_names_(reuses_names),
        deadline_(origin_.arrived.value_or(parts.env.loop.now()) + parts.env.limits.catalog_change_deadline),
        done_(std::move(done)) {}

  void start() {
    parts_.cluster.refresh(deadline_ - parts_.env.loop.now(), [self = shared_from_this()](const Result<>& fresh) {
      fresh ? self->look() : self->refuse(fresh.error());
    });
  }

 private:
  void look() {
    catalog_ = parts_.cluster.catalog();
    // A node of an earlier release cannot even decode such an entry.
    if (const Result<> level = check_staging_level(catalog_->level); !level) return refuse(level.error());
    const bool is_repeat = origin_.key && catalog_->find(*origin_.key) != nullptr;
    std::optional<Prospect> next = is_repeat ? std::nullopt : find_prospect(*catalog_, change_);
    if (!next) return commit();
    next_ = *std::move(next);
    // Before level 4, it could misplace deleted versions, and give a service's names to other columns.
    if (next_.is_replaced && (table().schema.version_by || catalog_->ever_deployed)) {
      if (const Result<> level = check_staging_level(catalog_->level, kPinningLevel); !level)
        return refuse(level.error());
    }
    const std::uint64_t mark = readers_mark(*catalog_, next_.name);
    std::visit(
        [mark]<class Change>(Change& asked) {
          if constexpr (std::is_same_v<Change, DefineTable>) {
            asked.checked.set(kColumnsLevel, mark);
          } else if constexpr (requires { asked.checked = mark; }) {
            asked.checked = mark;
          }
        },
        change_);
    check_services(catalog_->services.begin());
  }

  void check_services(std::map<std::string, ServiceInfo>::const_iterator first) {
    const auto reader = std::find_if(first, catalog_->services.end(), [this](const auto& service) {
      return !service.second.versions.empty() && contains(service.second.versions.back().tables, next_.name);
    });
    if (reader == catalog_->services.end()) return check_sources();
    auto loaded = [self = shared_from_this(), reader](const Result<std::shared_ptr<const Program>>& program) {
      const Result<> goes_on = self->check_service(reader->first, reader->second.versions.back(), program);
      goes_on ? self->check_services(std::next(reader)) : self->refuse(goes_on.error());
    };
    parts_.deployer.artifacts().load(reader->second.versions.back().native, NodeId(), std::move(loaded));
  }

  Result<> check_service(const std::string& service, const ServiceVersion& version,
                         const Result<std::shared_ptr<const Program>>& program) const {
    if (!program) {
      return fail(Code::unavailable, "artifact", "service {} reads table {}, and cannot be loaded to check it: {}",
                  service, next_.name, program.error().detail);
    }
    const Result<> fits = deploy::check_goes_on((*program)->manifest(), version, next_.name, table(), next_.table);
    if (fits) return {};
    return fail(Code::conflict, "breaks_service",
                "this would break service {0}, as {1}. First deploy a version that suits table {2} both before and "
                "after the change, or remove the service",
                service, fits.error().detail, next_.name);
  }

  // A replacement starts without sources, and a mirror has no other writer.
  void check_sources() {
    if (next_.is_replaced) {
      if (!table().mirror->empty()) return commit();
      const Result<> go_on = check_writers_go_on(table().schema, next_.table.schema);
      return go_on ? commit() : refuse(go_on.error());
    }
    reading_ = ReadingChange::between(table().schema, next_.table.schema);
    if (!reading_.concerns_sources()) return commit();
    has_unrecorded_files_ = !table().keeps_sources && numbering_columns(table().schema);
    check_page({});
  }

  void check_page(ListSources list) {
    auto listed = [self = shared_from_this()](const Result<SourceRecords>& page) {
      const Result<> go_on = page ? self->check_records(*page) : std::unexpected(page.error());
      if (!go_on) return self->refuse(go_on.error());
      if (page->size() < ListSources::kPage) return self->commit();
      self->check_page({hash_of_source_name(page->back().name) + 1});
    };
    parts_.ingest.sources().use(table().id, list, {}, deadline_, std::move(listed));
  }

  Result<> check_records(const SourceRecords& page) {
    for (const SourceRecord& source : page) {
      has_unrecorded_files_ = has_unrecorded_files_ && source.name != kAdoptionMark;
      TH_TRY(check_source_goes_on(reading_, next_.name, source));
    }
    if (page.size() == ListSources::kPage) return {};
    if (has_unrecorded_files_) TH_TRY(check_unrecorded_files(reading_, next_.name));
    return reuses_names_ ? Result<>() : check_writers_go_on(reading_);
  }

  const TableInfo& table() const { return catalog_->tables.at(next_.name); }
  void commit() { parts_.cluster.change(std::move(change_), std::move(done_), std::move(origin_)); }
  void refuse(const Error& error) { done_(std::unexpected(error)); }

  ApiParts& parts_;
  CatalogChange change_;
  ChangeOrigin origin_;
  const bool reuses_names_;
  const Instant deadline_;
  Done<Unheard> done_;
  std::shared_ptr<const Catalog> catalog_;
  Prospect next_;
  ReadingChange reading_;
  bool has_unrecorded_files_ = false;
};

// If this node's copy misleads it here, the catalog misses the mark, and asks for a retry.
void submit(ApiParts& parts, CatalogChange change, ChangeOrigin origin, bool reuses_names, Done<Unheard> done) {
  const bool is_new_kind = std::holds_alternative<RenameColumn>(change) || std::holds_alternative<DropColumn>(change);
  if (!is_new_kind && !find_prospect(*parts.cluster.catalog(), change))
    return parts.cluster.change(std::move(change), std::move(done), std::move(origin));
  std::make_shared<ColumnChange>(parts, std::move(change), std::move(origin), reuses_names, std::move(done))->start();
}

}  // namespace

Result<> change_columns(ApiParts& parts, Exchange& exchange, CatalogChange change) {
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  auto options = TH_TRY(exchange.options());
  const auto reuse = options.extract("reuse_names");
  if (!options.empty() || (reuse && reuse.mapped() != "true"))
    return fail(Code::bad_request, "bad_option", "the only option here is reuse_names=true");
  submit(parts, std::move(change), std::move(origin), !reuse.empty(), exchange.answer<Unheard>(render_unheard));
  return {};
}

void begin_checked_stage(ApiParts& parts, BeginStage begin, ChangeOrigin origin, Done<Unheard> done) {
  submit(parts, std::move(begin), std::move(origin), /*reuses_names=*/false, std::move(done));
}

}  // namespace th
