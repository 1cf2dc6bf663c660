#include "os/net/peer_network.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>

#include <algorithm>

#include "base/codec.h"
#include "os/loop/test_support.h"
#include "os/net/certificates.h"
#include "os/net/test_socket.h"

namespace th {
namespace {

using test::eventually;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kSecret = "the secret that the nodes of this cluster share";

// One node's network on its own threads, and what it has heard.
class Peer final : Network::Receiver {
 public:
  Peer(std::uint32_t number, const Limits& limits, unsigned io_threads, Credentials credentials, std::uint16_t port,
       Release release = this_release())
      : id(number), limits_(limits), io_(runner_.loop(), io_threads) {
    auto listener = Listener::open(runner_.loop(), {"127.0.0.1", port}).value();
    this->port = listener->port();
    network_.emplace(io_, limits_, metrics_, std::move(listener),
                     PeerNetwork::Options{id, address(), std::move(credentials), 1, std::move(release)});
    network_->listen(*this);
    runner_.start();
  }

  ~Peer() override {
    runner_.stop();
    io_.stop();
    runner_.loop().drop_tasks();
  }

  std::string address() const { return fmt::format("127.0.0.1:{}", port); }

  template <class Work>
  auto with(Work work) {
    return runner_.call([&] { return work(static_cast<Network&>(*network_)); });
  }
  void know(const Peer& other) {
    with([&](Network& network) { network.set_address(other.id, other.address()); });
  }
  void join(std::uint64_t cluster) {
    with([&](Network& network) { network.set_cluster(ClusterId(cluster)); });
  }
  void send(NodeId to, Bytes message, Lane lane = Lane::calls) {
    with([&](Network& network) { network.send(to, lane, std::move(message)); });
  }
  NodeId identify(const std::string& address) {
    std::promise<NodeId> found;
    auto future = found.get_future();
    with([&](Network& network) {
      network.identify(address, [found = std::move(found)](NodeId node) mutable { found.set_value(node); });
    });
    return future.get();
  }

  std::vector<Bytes> heard() {
    return runner_.call([this] { return heard_; });
  }
  bool hears(std::size_t count) {
    return eventually([&] { return runner_.call([&] { return heard_.size() >= count; }); });
  }
  int resets() const { return resets_; }
  bool is_reset() {
    return eventually([this] { return resets_.exchange(0) > 0; });
  }
  double writes() { return metrics_.counter("peer_writes_total", kWritesHelp, {{"lane", "calls"}}).Value(); }
  double connections() { return metrics_.gauge("peer_connections", kConnectionsHelp, {{"lane", "calls"}}).Value(); }

  const NodeId id;
  std::uint16_t port = 0;

 private:
  static constexpr const char* kWritesHelp = "Batches of messages written to other nodes.";
  static constexpr const char* kConnectionsHelp = "Open connections to other nodes.";

  void on_message(NodeId /*from*/, std::string_view message) override { heard_.emplace_back(message); }
  void on_reset(NodeId /*peer*/, Lane /*lane*/) override { ++resets_; }

  const Limits limits_;
  Metrics metrics_;
  test::LoopThread runner_;
  IoThreads io_;
  std::optional<PeerNetwork> network_;
  std::vector<Bytes> heard_;
  std::atomic<int> resets_ = 0;
};

// Makes this process's sockets on the port, a listener among them, drop every packet or stop doing so.
void set_deaf(std::uint16_t port, bool deaf) {
  sock_filter drop{.code = BPF_RET | BPF_K};
  const sock_fprog program{.len = 1, .filter = &drop};
  for (int socket = 0; socket < 256; ++socket) {
    sockaddr_in local{};
    socklen_t size = sizeof local;
    if (getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size) != 0 || ntohs(local.sin_port) != port) continue;
    setsockopt(socket, SOL_SOCKET, deaf ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &program, sizeof program);
  }
}

struct Shape {
  bool tls;
  unsigned io_threads;
};

class Peers : public testing::TestWithParam<Shape> {
 protected:
  Credentials credentials(const std::string& authority = "ours", const std::string& secret = kSecret) {
    if (!GetParam().tls) return {secret};
    TH_CHECK(make_certificates(folder_ / authority, {"localhost"}).has_value());
    return {secret, TlsContext::load(folder_ / authority, TlsContext::Purpose::peers).value()};
  }
  std::unique_ptr<Peer> start(std::uint32_t id, std::uint16_t port = 0) { return start(id, credentials(), port); }
  std::unique_ptr<Peer> start(std::uint32_t id, Credentials credentials, std::uint16_t port = 0) {
    return std::make_unique<Peer>(id, limits, GetParam().io_threads, std::move(credentials), port);
  }

  // Neither can reach the other, and both are told so.
  static void expect_strangers(Peer& a, Peer& b) {
    for (auto [from, to] : {std::pair(&a, &b), std::pair(&b, &a)}) {
      EXPECT_FALSE(from->identify(to->address()));
      from->know(*to);
      from->send(to->id, "let me in");
      EXPECT_TRUE(from->is_reset());
      EXPECT_THAT(to->heard(), IsEmpty());
    }
  }

  Limits limits{.peer_handshake_timeout = 60s};

 private:
  test::TempFolder folder_;
};

INSTANTIATE_TEST_SUITE_P(, Peers, testing::Values(Shape{false, 0}, Shape{false, 2}, Shape{true, 0}, Shape{true, 2}),
                         [](const auto& info) {
                           return fmt::format("{}_{}", info.param.tls ? "tls" : "plain", info.param.io_threads);
                         });

TEST_P(Peers, AReplyUsesTheSameConnectionAndATurnIsOneWrite) {
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  a->send(b->id, "ping");
  ASSERT_TRUE(b->hears(1));
  b->with([&](Network& network) {
    for (const char* const text : {"one", "", "three"}) network.send(a->id, Lane::calls, text);
  });
  ASSERT_TRUE(a->hears(3));
  EXPECT_THAT(a->heard(), ElementsAre("one", "", "three"));
  EXPECT_EQ(b->writes(), 1);
  EXPECT_EQ(b->connections(), 1);
  EXPECT_EQ(a->resets() + b->resets(), 0);
}

TEST_P(Peers, MessagesOfEverySizeArriveWholeAndInOrder) {
  limits.peer_silence = 60s;
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  std::vector<Bytes> sent;
  for (std::size_t size = 1; size < 20_MiB; size = size * 3 / 2 + 1) {
    Bytes& message = sent.emplace_back(size, '\0');
    for (std::size_t i = 0; i < size; i += 97) message[i] = static_cast<char>(i + size);
    a->send(b->id, message, Lane::bulk);
  }
  ASSERT_TRUE(b->hears(sent.size()));
  EXPECT_TRUE(b->heard() == sent);
}

TEST_P(Peers, NothingIsLostWhenBothDialAtOnce) {
  limits.peer_silence = 60s;
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  b->know(*a);
  {
    const auto flood = [](Peer& from, Peer& to) {
      for (int i = 0; i < 300; ++i) from.send(to.id, std::to_string(i), static_cast<Lane>(i % 3));
    };
    const std::jthread one(flood, std::ref(*a), std::ref(*b));
    flood(*b, *a);
  }
  EXPECT_TRUE(a->hears(300) && b->hears(300));
  EXPECT_EQ(a->resets() + b->resets(), 0);
}

TEST_P(Peers, ANodeHearsItselfAndFindsOthersByAddressOrName) {
  const auto a = start(1);
  const auto b = start(2);
  a->send(a->id, "me");
  EXPECT_TRUE(a->hears(1));
  EXPECT_EQ(a->identify(a->address()), a->id);
  EXPECT_EQ(a->identify(fmt::format("localhost:{}", b->port)), b->id);
  EXPECT_FALSE(a->identify("no port"));
  // The accepting side is the last to finish a handshake, and until then it has no address to dial.
  EXPECT_TRUE(eventually([&] {
    b->send(a->id, "I learned your address");
    return a->heard().size() >= 2;
  }));
}

TEST_P(Peers, AnEndedPeerResetsTheConnectionAndItsSuccessorIsReached) {
  const auto a = start(1);
  auto b = start(2);
  a->know(*b);
  a->send(b->id, "first");
  ASSERT_TRUE(b->hears(1));
  const std::uint16_t port = b->port;
  b.reset();
  EXPECT_TRUE(a->is_reset());
  a->send(NodeId(2), "to nobody");
  EXPECT_TRUE(a->is_reset());
  b = start(2, port);
  a->send(b->id, "second");
  ASSERT_TRUE(b->hears(1));
  EXPECT_THAT(b->heard(), ElementsAre("second"));
}

TEST_P(Peers, ANodeIsReachedAgainAfterATwinOfItHasComeAndGone) {
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  EXPECT_EQ(start(2)->identify(a->address()), a->id);
  EXPECT_TRUE(eventually([&] {
    a->send(b->id, "still there?");
    return !b->heard().empty();
  }));
}

TEST_P(Peers, AConnectionThatIsSilentlyCutIsReplacedInBothDirections) {
  limits.peer_silence = 300ms;
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  a->send(b->id, "before");
  ASSERT_TRUE(b->hears(1));
  set_deaf(b->port, true);
  a->send(b->id, "lost with the connection");
  EXPECT_TRUE(a->is_reset());
  a->send(b->id, "lost with the dial");
  EXPECT_TRUE(a->is_reset());
  set_deaf(b->port, false);
  a->send(b->id, "after");
  ASSERT_TRUE(b->hears(2));
  b->send(a->id, "reply");  // It never saw the old connection end.
  EXPECT_TRUE(a->hears(1));
  EXPECT_THAT(b->heard(), ElementsAre("before", "after"));
}

TEST_P(Peers, AFullQueueOrAnOversizedMessageIsDroppedWithAReset) {
  limits.peer_queue_bytes = 1000;
  limits.message_bytes = 2000;
  const auto a = start(1);
  const auto b = start(2);
  a->know(*b);
  a->send(b->id, Bytes(2001, 'x'));
  EXPECT_TRUE(a->is_reset());
  a->with([&](Network& network) {
    for (int i = 0; i < 10; ++i) network.send(b->id, Lane::calls, Bytes(600, 'x'));
  });
  EXPECT_TRUE(a->is_reset());
  ASSERT_TRUE(b->hears(2));
  EXPECT_EQ(b->heard().size(), 2);
}

TEST_P(Peers, AProcessWithAnotherSecretCannotJoinOrSend) {
  expect_strangers(*start(1), *start(2, credentials("ours", "a secret that belongs to some other cluster")));
}

TEST_P(Peers, AProcessWithTheSecretButNoCertificateOfTheClusterCannotJoinOrSend) {
  test::TempFolder other;
  ASSERT_TRUE(make_certificates(other.path(), {"localhost"}));
  expect_strangers(*start(1), *start(2, {kSecret, TlsContext::load(other.path(), TlsContext::Purpose::peers).value()}));
  if (GetParam().tls) expect_strangers(*start(1), *start(2, Credentials{kSecret}));
}

TEST_P(Peers, NodesOfDifferentClustersRefuseEachOther) {
  const auto a = start(1);
  const auto b = start(2);
  a->join(7);
  b->join(8);
  expect_strangers(*a, *b);
}

TEST_P(Peers, BuildsThatEncodeOneLevelDifferentlyRefuseEachOther) {
  const auto build = [](std::uint32_t number, const char* name, Level newest) {
    return std::make_unique<Peer>(number, Limits(), 0, Credentials{kSecret}, 0, Release{name, 1, newest});
  };
  const auto ours = build(1, "0.8.0+aaaa", 2);
  expect_strangers(*ours, *build(2, "0.8.0+bbbb", 2));
  std::size_t sent = 0;
  for (const auto& other : {build(3, "0.8.1+aaaa", 2), build(4, "0.7.0", 1), build(5, "0.9.0+cccc", 3)}) {
    other->know(*ours);
    other->send(ours->id, "we understand each other");
    EXPECT_TRUE(ours->hears(++sent));
  }
}

TEST_P(Peers, AProgramWithAFolderThatIsTooOldForItTalksOnlyToItsLike) {
  const auto build = [](std::uint32_t number, const Release& release, Level folder) {
    auto peer = std::make_unique<Peer>(number, Limits(), 0, Credentials{kSecret}, 0, release);
    peer->with([=](Network& network) { network.set_level(folder); });
    return peer;
  };
  const Release older{"2.0.0", 1, 2};
  const Release newer{"3.0.0", 2, 3};
  const auto ours = build(1, newer, 1);
  const auto running = build(2, older, 1);
  EXPECT_FALSE(ours->identify(running->address()));
  EXPECT_FALSE(build(3, newer, 0)->identify(running->address()));
  running->know(*ours);
  running->send(ours->id, "I work at level 1");
  EXPECT_TRUE(running->is_reset());
  EXPECT_THAT(ours->heard(), IsEmpty());
  std::size_t sent = 0;
  for (const auto& other : {build(5, newer, 1), build(6, newer, 0), build(7, older, 2)}) {
    other->know(*ours);
    other->send(ours->id, "we will work at level 2");
    EXPECT_TRUE(ours->hears(++sent));
  }
}

TEST_P(Peers, APeerIsDroppedWhenItJoinsAnotherCluster) {
  const auto a = start(1);
  const auto b = start(2);
  a->join(7);
  b->know(*a);
  b->send(a->id, "I belong to none yet");
  ASSERT_TRUE(a->hears(1));
  b->join(8);
  EXPECT_TRUE(a->is_reset());
}

TEST_P(Peers, AMessageNeverReachesAnotherNodeAtTheAddress) {
  const auto a = start(1);
  const auto c = start(3);
  a->with([&](Network& network) { network.set_address(NodeId(2), c->address()); });
  a->send(NodeId(2), "for node 2");
  EXPECT_TRUE(a->is_reset());
  EXPECT_THAT(c->heard(), IsEmpty());
  EXPECT_FALSE(a->identify(start(1)->address())) << "a second process with this node's id";
}

TEST_P(Peers, AConnectionThatSkipsOrStallsTheHandshakeIsClosedUnheard) {
  limits.peer_handshake_timeout = 50ms;
  const auto a = start(1);
  const Bytes hello = encode(Hello{.node = NodeId(2), .address = "127.0.0.1:1", .lane = Lane::calls});
  const auto framed = [](std::initializer_list<Bytes> bodies) {
    frames::Outbox outbox;
    for (const Bytes& body : bodies) outbox.add(body);
    return outbox.take().front();
  };
  for (const Bytes& bytes : {Bytes(), Bytes("GET / HTTP/1.1\r\n\r\n"), framed({"message"}), framed({Bytes(2000, 'x')}),
                             framed({"tallyhost\x01" + hello}), framed({"tallyhost\x02" + hello}),
                             framed({"tallyhost\x01" + hello, Bytes(32, 'p'), "message"})}) {
    test::RawSocket socket(a->port);
    socket.send(bytes);
    EXPECT_FALSE(socket.read().contains(kSecret));
  }
  EXPECT_THAT(a->heard(), IsEmpty());
  EXPECT_EQ(a->connections(), 0);
}

}  // namespace
}  // namespace th
