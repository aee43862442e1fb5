// What a store does for each call of common/protocol/storage.proto that involves no other holder. The caller has
// checked the right to make it. confirm_blocks and take_inventory answer from memory.
#pragma once

#include "common/net/connection.h"
#include "holder/store/store.h"

namespace dlvr {

wire::Lacking confirm_blocks(Store& store, const wire::ConfirmBlocks& request);
wire::Lacking read_back_blocks(Store& store, const wire::ReadBackBlocks& request, const Pace& pace);
void put_blocks(Store& store, const wire::PutBlocks& request, std::span<const std::byte> voxels, const Pace& pace);
size_t bytes_to_read(const Store& store, const wire::ReadBlocks& request);
Parcel<wire::BlockCopies> read_blocks(Store& store, const wire::ReadBlocks& request, const Pace& pace);
Parcel<wire::RegionCopy> read_region(Store& store, const wire::ReadRegion& request);
wire::Inventory take_inventory(const Store& store, const wire::TakeInventory& request);
void drop_data(Store& store, const wire::DropData& request);

}  // namespace dlvr
