#include "catalog/history.h"

#include "base/codec.h"
#include "catalog/commands.h"
#include "catalog/reconcile.h"

namespace th {
namespace {

constexpr std::size_t kCommandsKept = 64;
constexpr std::size_t kLineageKept = 256;  // Far more versions than pass while a sweep or a fetch is under way.

void extend_lineage(std::vector<std::uint64_t>& lineage, const CatalogCommand& command, std::string_view encoded) {
  const auto* govern = std::get_if<Govern>(&command);
  if (lineage.empty() && (govern == nullptr || govern->lineage_seed == 0)) return;
  lineage.push_back(checksum(encoded, lineage.empty() ? 0 : lineage.back()) | 1U);
  if (lineage.size() > kLineageKept) lineage.erase(lineage.begin());
}

}  // namespace

std::optional<Result<>> CatalogHistory::apply(std::string_view command) {
  std::vector<Result<>> outcomes = apply_all({&command, 1});
  return outcomes.empty() ? std::nullopt : std::optional(std::move(outcomes.front()));
}

std::vector<Result<>> CatalogHistory::apply_all(std::span<const std::string_view> commands) {
  std::vector<Result<>> outcomes;
  auto next = std::make_shared<Catalog>(*catalog_);
  for (const std::string_view command : commands) {
    if (command.empty()) {
      outcomes.emplace_back();
      continue;
    }
    const auto decoded = decode<CatalogCommand>(command);
    if (!decoded) break;
    const std::uint64_t before = next->version;
    outcomes.push_back(apply_command(*next, *decoded));
    if (next->version == before) continue;
    if (std::holds_alternative<FoundCatalog>(*decoded) || std::holds_alternative<ReplaceCatalog>(*decoded)) {
      commands_.clear();
    } else {
      extend_lineage(next->lineage, *decoded, command);
      commands_.emplace_back(command);
      if (commands_.size() > kCommandsKept) commands_.pop_front();
    }
  }
  if (next->version != catalog_->version) catalog_ = std::move(next);
  return outcomes;
}

void CatalogHistory::reset(Catalog catalog) {
  catalog_ = std::make_shared<Catalog>(std::move(catalog));
  commands_.clear();
}

CatalogUpdate CatalogHistory::since(std::uint64_t version) const {
  CatalogUpdate update{.version = catalog_->version, .hash = catalog_->stamp().hash};
  if (version >= update.version) return update;
  const std::uint64_t missing = update.version - version;
  if (version == 0 || missing > commands_.size()) {
    update.whole = *catalog_;
  } else {
    update.commands.assign(commands_.end() - static_cast<std::ptrdiff_t>(missing), commands_.end());
  }
  return update;
}

bool CatalogHistory::absorb(CatalogUpdate update) {
  if (update.whole && update.whole->version > catalog_->version && !is_early_fork(*update.whole, *catalog_))
    reset(*std::move(update.whole));
  const std::shared_ptr<const Catalog> had = catalog_;
  std::uint64_t before = update.version - update.commands.size();
  for (const Bytes& command : update.commands) {
    if (before++ == catalog_->version) apply(command);
  }
  if (catalog_->includes(update.stamp())) return true;
  if (catalog_ != had) reset(*had);  // The commands were made for another history.
  return false;
}

}  // namespace th
