#include "os/net/tls.h"

#include <gmock/gmock.h>

#include "os/loop/test_support.h"
#include "os/net/certificates.h"

namespace th {
namespace {

TEST(TlsSession, AKeyIsChangedAfterItsShareOfBytes) {
  const test::TempFolder folder;
  ASSERT_TRUE(make_certificates(folder.path(), {"a"}));
  const TlsContext context = TlsContext::load(folder.path(), TlsContext::Purpose::peers).value();
  TlsSession sender(context, TlsSession::Side::dialling, /*key_life_bytes=*/2500);
  TlsSession receiver(context, TlsSession::Side::accepting);
  Bytes received;
  ASSERT_TRUE(receiver.decrypt(sender.take_output(), received) && sender.decrypt(receiver.take_output(), received) &&
              receiver.decrypt(sender.take_output(), received));

  Bytes sent;
  std::vector<std::size_t> sizes;
  for (const char letter : std::string_view("abcde")) {
    sent += Bytes(1000, letter);
    ASSERT_TRUE(sender.encrypt(Bytes(1000, letter)));
    const Bytes records = sender.take_output();
    sizes.push_back(records.size());
    ASSERT_TRUE(receiver.decrypt(records, received));
  }
  EXPECT_EQ(received, sent);
  const auto with_new_key = testing::Gt(sizes[0]);
  EXPECT_THAT(sizes, testing::ElementsAre(sizes[0], sizes[0], with_new_key, sizes[0], with_new_key));
}

}  // namespace
}  // namespace th
