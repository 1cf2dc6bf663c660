#include "os/net/certificates.h"

#include <gmock/gmock.h>

#include "os/disk/local_files.h"
#include "os/loop/test_support.h"
#include "os/net/tls.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string load_error(const fs::path& folder) {
  const auto context = TlsContext::load(folder, TlsContext::Purpose::peers);
  return context ? "" : context.error().detail;
}

TEST(Certificates, RenewingOrIssuingElsewhereKeepsTheAuthority) {
  const test::TempFolder folder;
  ASSERT_TRUE(make_certificates(folder / "main", {"db1.example", "192.0.2.1", "2001:db8::1"}));
  const std::string authority = read_local_file(folder / "main/ca.pem").value();
  const std::string first = read_local_file(folder / "main/node.pem").value();
  ASSERT_TRUE(make_certificates(folder / "main", {"db1.example"}));
  ASSERT_TRUE(make_certificates(folder / "db2", {"db2.example"}, 30, folder / "main"));

  EXPECT_NE(read_local_file(folder / "main/node.pem").value(), first);
  for (const char* const name : {"main", "db2"}) {
    EXPECT_EQ(read_local_file(folder / name / "ca.pem").value(), authority);
    EXPECT_EQ(load_error(folder / name), "");
    EXPECT_EQ(fs::status(folder / name / "node.key").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_FALSE(fs::exists(folder / "db2/ca.key"));
  EXPECT_FALSE(make_certificates(folder / "db2", {"db2.example"})) << "it must not invent a second authority";
}

TEST(Certificates, NoAuthorityIsLostWhileItIsChanged) {
  const test::TempFolder folder;
  ASSERT_TRUE(make_certificates(folder / "old", {"a"}) && make_certificates(folder / "new", {"a"}));
  EXPECT_EQ(make_certificates(folder / "old", {"a"}, 30, folder / "new").error().reason, "other_authority");
  const std::string both =
      read_local_file(folder / "new/ca.pem").value() + read_local_file(folder / "old/ca.pem").value();
  ASSERT_TRUE(write_private_file(folder / "old/ca.pem", both));
  for (const char* const authority : {"old", "new"}) {
    ASSERT_TRUE(make_certificates(folder / "old", {"a"}, 30, folder / authority));
    EXPECT_EQ(read_local_file(folder / "old/ca.pem").value(), both);
    EXPECT_EQ(load_error(folder / "old"), "");
  }
}

TEST(Certificates, AnAuthoritysKeyOutlivesTheLossOfItsCertificate) {
  const test::TempFolder folder;
  ASSERT_TRUE(make_certificates(folder.path(), {"a"}));
  const std::string key = read_local_file(folder / "ca.key").value();
  fs::remove(folder / "ca.pem");
  EXPECT_FALSE(make_certificates(folder.path(), {"a"}));
  EXPECT_EQ(read_local_file(folder / "ca.key").value(), key);
}

TEST(Certificates, AHostCannotAddNamesOfItsOwn) {
  const test::TempFolder folder;
  for (const char* const host : {"a,DNS:b", "a:7101", ""}) {
    EXPECT_EQ(make_certificates(folder.path(), {host}).error().reason, "hosts");
  }
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

TEST(Certificates, AFolderThatPeersWouldRefuseIsRefusedAtTheStart) {
  const test::TempFolder folder;
  EXPECT_THAT(load_error(folder.path()), HasSubstr("node.pem: No such file"));
  ASSERT_TRUE(make_certificates(folder / "a", {"a"}) && make_certificates(folder / "b", {"b"}));
  fs::copy_file(folder / "b/ca.pem", folder / "a/ca.pem", fs::copy_options::overwrite_existing);
  EXPECT_THAT(load_error(folder / "a"), HasSubstr("peers would refuse"));
  fs::copy_file(folder / "a/node.key", folder / "b/node.key", fs::copy_options::overwrite_existing);
  EXPECT_THAT(load_error(folder / "b"), HasSubstr("node.key"));
}

}  // namespace
}  // namespace th
