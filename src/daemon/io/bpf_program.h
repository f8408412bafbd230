// Builds and loads eBPF programs that take a packet.
#pragma once

#include <linux/bpf.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/file_descriptor.h"

namespace suvi::bpf {

// Register 6 holds the packet. Loads from its bytes overwrite the registers 0 to 5.
using Program = std::vector<bpf_insn>;

Program Join(std::initializer_list<Program> parts);

// `operation` is BPF_MOV, BPF_ADD or the like. Only Compute32 works on the low 32 bits.
Program Compute(uint8_t operation, uint8_t target, int32_t value);
Program Compute32(uint8_t operation, uint8_t target, uint32_t value);
Program Combine(uint8_t operation, uint8_t target, uint8_t source);

// `offset` is in __sk_buff.
Program LoadPacketField(uint8_t target, size_t offset);
// Into register 0. `size_code` is BPF_B, BPF_H or BPF_W. Beyond the frame, it exits with 0.
Program LoadFrameBytes(uint8_t size_code, size_t offset);
// The same, at the offset in register `source`.
Program LoadFrameBytesAt(uint8_t size_code, uint8_t source);
Program LoadConstant(uint8_t target, uint64_t value);
// Variables are 64-bit words on the stack, numbered from 0.
Program LoadVariable(uint8_t target, int variable);
Program StoreVariable(int variable, uint8_t source);
// Loads the address of an array map's only value. The program then keeps the map in existence.
Program LoadMapAddress(uint8_t target, const FileDescriptor& map);
// These access the 64 bits at `offset` from the address in register `base`. `operation` is BPF_ADD,
// BPF_OR, BPF_ADD | BPF_FETCH or BPF_CMPXCHG.
Program LoadWord(uint8_t target, uint8_t base, size_t offset);
Program StoreWord(uint8_t base, size_t offset, uint8_t source);
Program UpdateAtomically(int32_t operation, uint8_t base, size_t offset, uint8_t source);
// The same for 32 bits.
Program LoadHalfWord(uint8_t target, uint8_t base, size_t offset);
Program UpdateAtomically32(int32_t operation, uint8_t base, size_t offset, uint8_t source);

// These skip `body` if a comparison such as BPF_JEQ holds: of the low 32 bits of a register with a
// value, of all its bits, or of two registers.
Program SkipIf(uint8_t source, uint8_t comparison, uint32_t value,
               std::initializer_list<Program> body);
Program SkipIf64(uint8_t source, uint8_t comparison, int32_t value,
                 std::initializer_list<Program> body);
Program SkipIfRegisters(uint8_t first, uint8_t comparison, uint8_t second,
                        std::initializer_list<Program> body);

// Ends the program with the result in register 0, as its end does.
Program Exit();

// The program returns register 0. Throws std::system_error.
FileDescriptor LoadProgram(bpf_prog_type type, std::initializer_list<Program> parts);

}  // namespace suvi::bpf
