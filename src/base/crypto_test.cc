#include "base/crypto.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace seqsplit {
namespace {

TEST(Sha256Test, MatchesTheFips180VectorAfterAReset) {
  Sha256 hash;
  hash.Update("discarded").Finish();
  EXPECT_EQ(EncodeHex(hash.Update("a").Update("bc").Finish()),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(GenerateRandomBytesTest, ReturnsDistinctValuesOfTheRequestedSize) {
  EXPECT_EQ(GenerateRandomBytes(16).size(), 16);
  EXPECT_NE(GenerateRandomBytes(16), GenerateRandomBytes(16));
}

}  // namespace
}  // namespace seqsplit
