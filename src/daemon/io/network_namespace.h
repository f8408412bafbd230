// The network namespaces of hosts, and their names.
#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "daemon/io/tap_record.h"

namespace suvi {

// The file that iproute2 keeps for a named network namespace.
std::filesystem::path GetNamespacePath(const std::string& namespace_name);
// False also for the empty file that an interrupted `ip netns` leaves.
bool IsNamespaceMounted(const std::string& namespace_name);
// Throws std::system_error if the name exists and cannot be removed.
void RemoveNamespaceName(const std::string& namespace_name);

// Returns a value that no other namespace has, and that lasts while the file is open or mounted.
std::string ReadNamespaceId(const FileDescriptor& namespace_file);
// Compares two results of ReadNamespaceId for namespaces that both still exist, even without a
// name.
inline bool HasSameInode(const std::string& first_id, const std::string& second_id) {
  return first_id.substr(0, first_id.find('-')) == second_id.substr(0, second_id.find('-'));
}
// Returns a closed descriptor if the record's namespace has no name, even if another now has that.
FileDescriptor OpenNamespace(const TapRecord& record);
inline bool HasNamespace(const TapRecord& record) { return OpenNamespace(record).is_open(); }
// Removes the name of the record's namespace, unless another namespace has it.
void ReleaseNamespaceName(const TapRecord& record);

// Keeps the calling thread in a network namespace while it exists. `namespace_name` is a name under
// /run/netns or an absolute path. An empty one changes nothing.
class NamespaceScope {
 public:
  explicit NamespaceScope(const std::string& namespace_name);
  // Throws std::system_error with ENOENT if the record has a namespace_name, but not HasNamespace.
  explicit NamespaceScope(const TapRecord& record);
  // A closed `namespace_file` changes nothing.
  explicit NamespaceScope(const FileDescriptor& namespace_file);
  NamespaceScope(const NamespaceScope&) = delete;
  NamespaceScope& operator=(const NamespaceScope&) = delete;
  ~NamespaceScope();

 private:
  void EnterNamespace(const FileDescriptor& namespace_file, const std::string& namespace_name);

  FileDescriptor original_namespace_;
};

// Whether `namespace_file` is the calling thread's network namespace.
bool IsOwnNamespace(const FileDescriptor& namespace_file);
// Those whose root starts with `root_prefix`. A network namespace has the root "net:[INODE]".
std::vector<std::string> ListMountPoints(std::string_view root_prefix);
// Returns a file of each network namespace that a mount or a process holds.
std::vector<std::filesystem::path> ListNamespaceFiles();

}  // namespace suvi
