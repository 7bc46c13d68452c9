#pragma once

#include <optional>
#include <random>

#include "cluster/catalog/catalog.h"
#include "cluster/replication.h"
#include "cluster/replication/messenger.h"
#include "cluster/replication/store_directory.h"
#include "cluster/replication/transfer_queue.h"

namespace seqsplit {

// What the parts of one node's replication share. They keep a reference to it.
//
// A part's message handlers only record what arrived. Its Poll method, which runs after every
// input, compares that state with the view and the time, and acts.
struct ReplicationContext {
  ReplicationContext(CoreContext& core_context, const ClusterView& cluster_view,
                     const ReplicationSettings& settings, const StoreSnapshot& snapshot)
      : core(core_context),
        view(cluster_view),
        random(settings.random_seed),
        clock(core, settings, snapshot.state),
        store(core, clock, snapshot, random() | 1),
        catalog(store, clock, snapshot.catalog),
        messenger(core, view, catalog, random()),
        storage_set(store, catalog, clock, view),
        directory(view, store, storage_set) {}

  // Returns a duration in [0, limit).
  Duration DrawDuration(Duration limit) { return Duration(random() % limit.count()); }

  CoreContext& core;
  const ClusterView& view;
  std::mt19937_64 random;
  ClusterClock clock;
  LocalStore store;
  Catalog catalog;
  Messenger messenger;
  StorageSet storage_set;
  StoreDirectory directory;
  // By response ID, the markers with a final length that sessions ask CancellationFinalizer for.
  std::map<std::string, wire::CatalogEntry> proposed_cancellations;
  TransferQueue transfers;
  std::optional<RejoinRequest> rejoin_request;
};

}  // namespace seqsplit
