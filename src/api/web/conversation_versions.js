// Which records of a conversation the history lists. Each record names its predecessor: the last
// record that its tab showed, which it continues or replaces. Two tabs can name the same one, so a
// conversation has one version for each record without a successor. A record that is missing from
// `records` can only add a version, and never hides another record.

const getRevision = ({ metadata }) => Number(metadata.revision ?? metadata.turn_index);

// Releases 0.1.0 and 0.2.0 stored only a tab's count of requests. If that is ambiguous, the record
// has no predecessor, and both candidates stay listed.
function inferPredecessor(record, records) {
  const candidates = records.filter(
    (other) =>
      other.metadata.predecessor === undefined &&
      getRevision(other) < getRevision(record) &&
      [0, 1].includes(record.metadata.turn_index - other.metadata.turn_index),
  );
  const revision = Math.max(...candidates.map(getRevision));
  const latest = candidates.filter((other) => getRevision(other) === revision);
  return latest.length === 1 ? latest[0] : undefined;
}

export class ConversationVersions {
  #predecessors;

  /** `records` are the conversation's items of GET /v1/records, newest first. */
  constructor(id, records) {
    Object.assign(this, { id, records });
    const recordsById = new Map(records.map((record) => [record.id, record]));
    const findPredecessor = (record) => {
      const { predecessor } = record.metadata;
      if (predecessor === undefined) return inferPredecessor(record, records);
      return recordsById.get(predecessor);
    };
    this.#predecessors = new Map(records.map((record) => [record, findPredecessor(record)]));
    const precedingRecords = new Set(this.#predecessors.values());
    this.lastRecords = records.filter((record) => !precedingRecords.has(record));
  }

  findRecord(recordId) {
    return this.records.find(({ id }) => id === recordId);
  }

  /** Returns the last record of the newest version that has `recordId`, or else of any version. */
  findLastRecord(recordId) {
    const hasRecord = (record) => {
      while (record && record.id !== recordId) record = this.#predecessors.get(record);
      return Boolean(record);
    };
    return this.lastRecords.find(hasRecord) ?? this.lastRecords[0];
  }

  /** Returns the record that `record` replaced by Edit or Regenerate, if it is listed. */
  findReplacedRecord(record) {
    const predecessor = this.#predecessors.get(record);
    return predecessor?.metadata.turn_index === record.metadata.turn_index ? predecessor : undefined;
  }
}
