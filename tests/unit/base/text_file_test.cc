#include "base/text_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/errors.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

TEST(TextFileTest, WriteProtectedFileIsNotReplaced) {
  constexpr uid_t kUnprivilegedUserId = 65534;
  const uid_t user_id = geteuid();
  if (user_id == 0 && seteuid(kUnprivilegedUserId) != 0) GTEST_SKIP() << "no unprivileged user";
  // The test's own temporary directory can be private to root.
  const fs::path path = "/tmp/suvi-protected-" + std::to_string(getpid());
  WriteTextFile(path, "first");
  fs::permissions(path, fs::perms::owner_read);
  EXPECT_THROW(ReplaceTextFile(path, "second"), OperationError);
  EXPECT_EQ(ReadTextFile(path), "first");
  fs::remove(path);
  ASSERT_EQ(seteuid(user_id), 0);
}

TEST(TextFileTest, MappedFileIsCheckedLikeAReadOne) {
  const fs::path path = fs::temp_directory_path() / ("suvi-mapped-" + std::to_string(getpid()));
  std::string text;
  text.resize(16 << 20, 'x');
  const auto expect_text = [&](std::string_view mapped) { EXPECT_TRUE(mapped == text); };
  WriteTextFile(path, "\xef\xbb\xbf" + text);
  VisitTextFile(path, SIZE_MAX, expect_text);
  EXPECT_THROW(VisitTextFile(path, text.size(), expect_text), InputError);
  WriteTextFile(path, text + '\0');
  EXPECT_THROW(VisitTextFile(path, SIZE_MAX, expect_text), InputError);
  fs::remove(path);
}

TEST(TextFileTest, MappedFileThatIsTruncatedWhileItIsReadIsAnError) {
  const fs::path path = fs::temp_directory_path() / ("suvi-truncated-" + std::to_string(getpid()));
  std::string text;
  text.resize(16 << 20, 'x');
  for (const size_t new_size : {size_t{0}, text.size() / 2, text.size() - 1}) {
    WriteTextFile(path, text);
    const auto truncate_and_read = [&](std::string_view mapped) {
      fs::resize_file(path, new_size);
      EXPECT_FALSE(mapped == text);
    };
    EXPECT_THROW(VisitTextFile(path, SIZE_MAX, truncate_and_read), InputError) << new_size;
  }
  fs::remove(path);
}

}  // namespace
}  // namespace suvi
