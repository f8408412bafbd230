#pragma once

namespace suvi {

// Throws OperationError unless /proc shows this process's PID namespace. Commands read a switch's
// state and program from /proc/PID, which would otherwise describe another process.
void RequireOwnProcMount();

}  // namespace suvi
