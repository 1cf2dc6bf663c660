#pragma once

#include "catalog/catalog.h"
#include "shard/sums/menu_demand.h"

namespace th::sums {

// Decides what is on the menu, from what the hosts report. It touches no disk, network or clock.
//
// While there is room, whatever a host wants is listed. Once there is none, the principal with the most items gives up
// its least useful one to any that has fewer. Among one principal's, an item gives way to one of twice its worth.
class MenuPlanner {
 public:
  struct Bounds {
    std::size_t items = 2048;
    std::size_t size_bytes = 16_MiB;
    Duration idle_life = 2h;                                      // Outlasts a report that is asked for once an hour.
    Duration deploy_life;                                         // Of an item whose artifact has yet to go live.
    std::function<std::uint64_t()> draw_salt = [] { return 0; };  // Zero while the cluster's level has none.
  };

  // It goes on from this menu, and takes each item to have been asked for just now.
  MenuPlanner(Bounds bounds, const Menu& menu, Instant now);

  // From one of `hosts`, which counted them after the epoch `since`.
  void take(std::vector<Use> uses, Epoch since, std::size_t hosts, Instant now);
  // Items are renewed when they are next used after this.
  void renew_until(Epoch epoch) { outdated_ = std::max(outdated_, epoch); }
  // False if the function has no item, or the menu has no room for the keys.
  bool set_watched(Watched watched);
  // Drops the items that are idle or whose tables or artifacts have gone. Call it every few seconds.
  void tidy(const Catalog& catalog, Instant now);

  // The menu, under this number, if it may have changed since the last time.
  std::optional<Menu> take_changes(std::uint64_t number);

 private:
  struct Seat {
    Menu::Item item;
    std::size_t size_bytes = 0;
    std::uint64_t serial = 0;
    double worth = 0;  // To a mean host.
    int rank = 0;      // Of worth_at(), in coarse steps, so that the order seldom changes.
    Instant used_at;
    Instant wanted_at;
    std::optional<Job> heir;  // The same function in another artifact, which takes over if it goes live.

    // Less the longer it has been idle, so that a filter which has been edited soon gives way to its new value.
    double worth_at(Instant now) const;
  };

  void take_unlisted(Use use, Epoch since, Instant now);
  void admit(MenuItem item, double worth, Instant now);
  void share_with_kin(const MenuItem& item, Instant now);
  void guess(const MenuItem& function, const MenuItem& filters, Instant now);
  bool make_room(PrincipalId principal, double worth, std::size_t size_bytes, Instant now);
  MenuItem salted(MenuItem item) const;
  void salt_an_old_item();
  void rank(Seat& seat, Instant now);
  void amend(Seat& seat, const Job& wanted);
  void replace(Seat& seat, MenuItem item);
  void remove(SumsKey key);
  bool has_items(const Digest& function) const;
  bool stays(Seat& seat, const Catalog& catalog, Instant now);

  const Bounds bounds_;
  std::map<SumsKey, Seat> seats_;
  std::map<Digest, Menu::Keys> watched_;
  std::size_t size_bytes_ = 0;
  std::uint64_t last_serial_ = 0;
  Epoch outdated_;
  Instant tidied_at_;
  bool changed_ = false;
};

}  // namespace th::sums
