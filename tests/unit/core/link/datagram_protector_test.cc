#include <set>

#include "base/random.h"
#include "connection_pair.h"
#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {
namespace {

class ProtectionTest : public testing::TestWithParam<Protection> {};

TEST_P(ProtectionTest, CountsEveryFlippedBitTruncationAndReplay) {
  ConnectionPair pair(GetParam());
  pair.RunPeriods(2);
  LinkEnd& receiver = *pair.right;
  receiver.records.clear();
  const Buffer record = MakeRecord(300);
  const Buffer datagram = pair.left->Transmit(false, record).at(0);
  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    Buffer damaged = datagram;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(receiver.Receive(damaged)) << bit;
  }
  for (size_t size = 0; size <= datagram.size() + 20; ++size) {
    Buffer resized = datagram;
    resized.resize(size);
    EXPECT_EQ(receiver.Receive(resized), size == datagram.size()) << size;
  }
  EXPECT_FALSE(receiver.Receive(datagram));
  EXPECT_EQ(receiver.records, std::vector<Buffer>(1, record));
  EXPECT_EQ(receiver.ignored()[IgnoreReason::kReplay].Get(), 1);
  EXPECT_EQ(receiver.ignored().GetTotal(), 9 * datagram.size() + 21);
}

TEST_P(ProtectionTest, CarriesRecordsThatSpanDatagrams) {
  ConnectionPair pair(GetParam());
  pair.RunPeriods(2);
  for (const size_t size : {7, 1437, 1438, 1439, 1454, 1455, 9000, 65535}) {
    EXPECT_TRUE(pair.CarriesRecords(size)) << size;
  }
}

// The steps stand for losses during long pauses. They cross changes of the key, and wraps of the 32
// bits on the wire.
TEST_P(ProtectionTest, SequenceSurvivesWrapsAndRejectsEveryEarlierDatagram) {
  DatagramProtector sender(GetParam(), 0);
  DatagramProtector receiver(GetParam(), 0);
  sender.StartSession({1});
  receiver.StartSession({1});
  ReplayWindow window;
  Buffer buffer;
  const auto receive = [&](const Buffer& datagram) {
    const auto header = std::get<RecordsHeader>(ParseDatagram(datagram));
    const uint64_t sequence = window.ExpandSequence(receiver.MaskSequence(header.sequence));
    return receiver.Open(sequence, datagram, buffer) && window.RegisterSequence(sequence);
  };
  const auto build_datagram = [&](uint64_t sequence) {
    Buffer datagram(100);
    sender.WriteHeader(DatagramKind::kRecords, sequence, 0, datagram.data());
    sender.Protect(sequence, datagram);
    return datagram;
  };

  std::vector<Buffer> history;
  constexpr uint64_t kStep = uint64_t{1} << 30;
  for (uint64_t boundary = kStep; boundary <= 13 * kStep; boundary += kStep) {
    for (const uint64_t sequence : {boundary - 3, boundary + 1, boundary - 1, boundary}) {
      history.push_back(build_datagram(sequence));
      EXPECT_TRUE(receive(history.back())) << sequence;
    }
    EXPECT_FALSE(receive(build_datagram(boundary + 1 - ReplayWindow::kSize)));
    EXPECT_TRUE(receive(build_datagram(boundary + 2 - ReplayWindow::kSize)));
    for (const Buffer& datagram : history) EXPECT_FALSE(receive(datagram));
  }
  EXPECT_EQ(window.missing_count(), 12 * kStep + ReplayWindow::kSize - uint64_t{13} * 5);
}

INSTANTIATE_TEST_SUITE_P(BetweenMachines, ProtectionTest,
                         testing::Values(Protection::kChecksum, Protection::kSealed));

// Equal plaintext blocks would give equal ciphertext under a repeated key and nonce.
TEST(SealingTest, NoCiphertextBlockRepeatsAcrossDirectionsAndSessions) {
  constexpr size_t kBlockSize = 16;
  ConnectionPair pair;
  std::set<Buffer> blocks;
  pair.is_delivered = [&](const Buffer& datagram, const LinkEnd& /*receiver*/) {
    if (IsHello(datagram)) return true;
    for (Bytes rest = Bytes(datagram).subspan(kSealedHeaderSize); rest.size() >= kBlockSize;
         rest = rest.subspan(kBlockSize)) {
      EXPECT_TRUE(blocks.emplace(rest.begin(), rest.begin() + kBlockSize).second);
    }
    return datagram.size() < 1000;
  };
  for (int session = 0; session < 3; ++session) {
    pair.RunPeriods(50, 3000);
    pair.left->connection.EndSession();
  }
  EXPECT_GT(blocks.size(), 10000);
}

TEST(SealingTest, KindsWithEqualSequencesHaveDifferentNonces) {
  DatagramProtector protector(Protection::kSealed, 0);
  protector.StartSession({1});
  std::set<Buffer> ciphertexts;
  for (const DatagramKind kind : {DatagramKind::kRecords, DatagramKind::kSizeMessage}) {
    Buffer datagram(100);
    protector.WriteHeader(kind, 5, 0, datagram.data());
    protector.Protect(5, datagram);
    ciphertexts.emplace(datagram.begin() + kSealedHeaderSize, datagram.end());
  }
  EXPECT_EQ(ciphertexts.size(), 2);
}

// The authenticated header alone makes the ciphertexts of two kinds differ, so this test decrypts.
TEST(SealingTest, NonceIsTheKindTheSequenceAndTheSyntheticPart) {
  const SessionSecret secret{1};
  DatagramProtector protector(Protection::kSealed, 0);
  protector.StartSession(secret);
  const auto key =
      ComputeKeyedHash<32>(secret, HashPurpose::kCipherKey, {Buffer(sizeof(uint64_t))});
  for (const DatagramKind kind : {DatagramKind::kRecords, DatagramKind::kSizeMessage}) {
    Buffer datagram(100);
    protector.WriteHeader(kind, 5, 0, datagram.data());
    protector.Protect(5, datagram);
    AesGcm::Nonce nonce{datagram[1], 0, 0, 5};
    std::copy_n(&datagram[kFixedHeaderSize], 8, &nonce[4]);
    Buffer payload(datagram.size() - kSealedHeaderSize, 1);
    const AesGcm::Tag tag = AesGcm::CreatePortable(key)->Decrypt(
        nonce, Bytes(datagram).first(kFixedHeaderSize), Bytes(datagram).subspan(kSealedHeaderSize),
        payload.data());
    EXPECT_TRUE(std::ranges::equal(tag, Bytes(datagram).subspan(kFixedHeaderSize + 8, tag.size())));
    EXPECT_EQ(payload, Buffer(payload.size()));
  }
}

// Two processes that are restored from one memory snapshot use the same key and sequences.
TEST(SealingTest, RepeatedSequenceRevealsNoCommonPartOfTwoPayloads) {
  constexpr size_t kSize = 1000;
  std::array<Buffer, 2> datagrams = {Buffer(kSize), Buffer(kSize)};
  datagrams[1].back() = 1;
  for (Buffer& datagram : datagrams) {
    DatagramProtector protector(Protection::kSealed, 0);
    protector.StartSession({1});
    protector.WriteHeader(DatagramKind::kRecords, 5, 0, datagram.data());
    protector.Protect(5, datagram);
  }
  size_t equal_count = 0;
  for (size_t offset = kSealedHeaderSize; offset < kSize; ++offset) {
    if (datagrams[0][offset] == datagrams[1][offset]) ++equal_count;
  }
  // One in 256 bytes is equal by chance.
  EXPECT_LT(equal_count, kSize / 50);
}

// Two tags under one nonce would reveal GCM's authentication key.
TEST(SealingTest, RepeatedSequenceHasAnotherNonceIfAnyBitDiffers) {
  constexpr size_t kSize = 300;
  DatagramProtector protector(Protection::kSealed, 0);
  protector.StartSession({1});
  std::set<Buffer> nonces;
  const auto add_datagram = [&](Buffer datagram, uint16_t continuation_size) {
    protector.WriteHeader(DatagramKind::kRecords, 5, continuation_size, datagram.data());
    protector.Protect(5, datagram);
    EXPECT_TRUE(
        nonces.emplace(&datagram[kFixedHeaderSize], &datagram[kFixedHeaderSize + 8]).second);
  };
  add_datagram(Buffer(kSize), 0);
  add_datagram(Buffer(kSize), 1);
  add_datagram(Buffer(kSize + 1), 0);
  for (size_t bit = 8 * kSealedHeaderSize; bit < 8 * kSize; ++bit) {
    Buffer datagram(kSize);
    datagram[bit / 8] = 1 << bit % 8;
    add_datagram(datagram, 0);
  }
}

TEST(AesGcmTest, ImplementationsAgreeOnEverySize) {
  Random random(1);
  AesGcm::Key key{};
  std::ranges::generate(key, std::ref(random));
  const std::unique_ptr<AesGcm> fastest = AesGcm::Create(key);
  const std::unique_ptr<AesGcm> portable = AesGcm::CreatePortable(key);
  for (size_t size = 0; size < 2000; ++size) {
    AesGcm::Nonce nonce{};
    std::ranges::generate(nonce, std::ref(random));
    Buffer plaintext(size);
    std::ranges::generate(plaintext, std::ref(random));
    ASSERT_EQ(fastest->Encrypt(nonce, plaintext, {}), portable->Encrypt(nonce, plaintext, {}));
    Buffer ciphertext = plaintext;
    Buffer portable_ciphertext = plaintext;
    const AesGcm::Tag tag = fastest->Encrypt(nonce, key, ciphertext);
    ASSERT_EQ(tag, portable->Encrypt(nonce, key, portable_ciphertext));
    ASSERT_EQ(ciphertext, portable_ciphertext);
    for (AesGcm* cipher : {fastest.get(), portable.get()}) {
      Buffer decrypted(size + 1);
      ASSERT_EQ(cipher->Decrypt(nonce, key, ciphertext, decrypted.data()), tag);
      ASSERT_TRUE(std::ranges::equal(plaintext, Bytes(decrypted).first(size)));
    }
  }
}

TEST(SealingTest, LinkWithinOneMachineSendsNothingExtra) {
  SwitchConfig left = MakeLinkConfig(0, Protection::kToken);
  SwitchConfig right = MakeLinkConfig(1, Protection::kToken);
  left.key[0] = right.key[0] = 1;
  ConnectionPair pair(left, right);
  pair.RunPeriods(2);
  const Buffer record = MakeRecord(1000);
  for (int period = 0; period < 50; ++period) {
    const std::vector<Buffer> datagrams = pair.left->Transmit(true, record);
    ASSERT_EQ(datagrams.size(), 1);
    EXPECT_EQ(Buffer(datagrams[0].begin() + kDatagramHeaderSize, datagrams[0].end()), record);
  }
}

}  // namespace
}  // namespace suvi
