// Gives running switches another configuration without a new process; see CopyLiveFields.
#pragma once

#include <set>

#include "management/launch/apply/config_files.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Each has a descriptor, of the usual limit of 1,024, and a temporary file.
inline constexpr size_t kMaxPendingUpdateCount = 512;

// Offers each of `files` to its local switch, all in parallel. Returns the ids of the switches
// that have taken theirs. The others are unchanged: they are dead, or need a new process for it.
// Throws OperationError, if one has not answered within the transaction's timeout.
std::set<SwitchId> UpdateRunningSwitches(Transaction& transaction,
                                         std::span<const ConfigFile* const> files);

}  // namespace suvi
