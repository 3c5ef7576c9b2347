//! The choice of the agreed block: the highest proven one up to which the validators have every batch.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use vatrena_types::{AccountId, BlockHeader, Digest, Genesis, Height, get_recovery_number};

use crate::{
    BlockCertificate, ChainHashes, Decision, MemberKeys, Report,
    availability::find_complete_height,
    block_graph::BlockGraph,
    records::{
        find_disputed_range, iter_histories, iter_inherited_ranges, merge_ranges, select_history,
    },
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecisionError {
    #[error("the report of {0} is of another network than the genesis file")]
    ForeignReport(String),
    #[error("two reports are of {0}; pass only that of the directory with which it will start")]
    DuplicateReport(AccountId),
    #[error("the chain has forked; pass --chain with the hash of the one that continues:{}", format_lines(.0))]
    Fork(Vec<ChainSummary>),
    #[error("no chain ends with the hash in --chain; the reports have:{}", format_lines(.0))]
    UnknownChain(Vec<ChainSummary>),
    #[error("the reports have no proven block up to which every batch is stored")]
    NoBlock,
    #[error("the agreed block has no valid certificate on the network of the genesis file")]
    Unproven,
    #[error(
        "the agreed block is from after recovery {0}, which neither the reports nor the genesis file list; pass a \
         client's genesis file in --genesis, or apply that recovery's decision to this one with \
         `vatrena recovery apply --genesis`"
    )]
    UnknownRecovery(u16),
    #[error(
        "{actual} validators of epoch {epoch} have reported, expected at least {expected}; inspect the \
         validators that have lost their disks too"
    )]
    NoQuorum {
        epoch: u64,
        actual: usize,
        expected: usize,
    },
    #[error(
        "only followers or inactive members have the batches of block {0}, and validators fetch from neither; \
         move one validator's data/ away, copy that of such a node in its place, give the validator a copy of that \
         node's object store too if it has one, and inspect it again"
    )]
    NoValidatorHasBlock(Height),
    #[error(
        "the reports show data that may have later blocks than the decision can keep; repair it and inspect those \
         nodes again, or pass --abandon-unverified:{}", format_lines(.0)
    )]
    Unverified(Vec<String>),
}

/// A finalized block of which no report has a finalized descendant.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChainSummary {
    pub height: Height,
    pub hash: Digest,
    /// The height up to which the nodes have every batch of the chain.
    pub complete_height: Height,
    /// The nodes whose own chains are a part of it.
    pub node_names: Vec<String>,
}

impl fmt::Display for ChainSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            height,
            hash,
            complete_height,
            node_names,
        } = self;
        let complete_height = complete_height.min(height);
        write!(
            formatter,
            "{hash}: finalized up to block {height}, stored up to block {complete_height}"
        )?;
        match node_names.is_empty() {
            true => Ok(()),
            false => write!(formatter, ", on {}", node_names.join(", ")),
        }
    }
}

fn format_lines(items: &[impl fmt::Display]) -> String {
    items.iter().map(|item| format!("\n  {item}")).collect()
}

struct Chain {
    summary: ChainSummary,
    /// With the locked blocks above the finalized ones.
    hashes: ChainHashes,
}

impl Chain {
    /// Returns whether one of `blocks` differs from a finalized block of this chain.
    fn contradicts_blocks<'a>(
        &self,
        blocks: impl IntoIterator<Item = (&'a Height, &'a Digest)>,
    ) -> bool {
        blocks.into_iter().any(|(height, hash)| {
            *height <= self.summary.height && self.hashes.get(height).is_some_and(|own| own != hash)
        })
    }

    fn contradicts_chain(&self, other: &Self) -> bool {
        self.contradicts_blocks(other.hashes.range(..=other.summary.height))
    }
}

/// Returns the decision, and the chains whose last finalized blocks it abandons. The order of `reports` is
/// irrelevant. After a fork, `chosen_hash` must be the [`ChainSummary::hash`] of the chain that continues.
///
/// It fails if a report has unreadable or unverifiable data above the agreed block.
pub fn decide_recovery(
    genesis: &Genesis,
    reports: &[Report],
    chosen_hash: Option<Digest>,
) -> Result<(Decision, Vec<ChainSummary>), DecisionError> {
    let genesis = &*remove_own_record(genesis, reports, chosen_hash);
    let reports = resolve_members(genesis, reports);
    let inventory = Inventory::new(genesis, &reports)?;
    let result = select_decision(genesis, &inventory, chosen_hash);
    let unverified = match &result {
        Ok((decision, _)) => inventory.list_unverified(decision.agreed.height),
        Err(DecisionError::NoBlock) => inventory.list_unverified(Height(0)),
        Err(_) => Vec::new(),
    };
    match unverified.is_empty() {
        true => result,
        false => Err(DecisionError::Unverified(unverified)),
    }
}

/// Like [`decide_recovery`], but it abandons what [`DecisionError::Unverified`] would name, and returns that too.
pub fn decide_without_unverified(
    genesis: &Genesis,
    reports: &[Report],
    chosen_hash: Option<Digest>,
) -> Result<(Decision, Vec<ChainSummary>, Vec<String>), DecisionError> {
    let genesis = &*remove_own_record(genesis, reports, chosen_hash);
    let reports = resolve_members(genesis, reports);
    let inventory = Inventory::new(genesis, &reports)?;
    let (decision, abandoned) = select_decision(genesis, &inventory, chosen_hash)?;
    let unverified = inventory.list_unverified(decision.agreed.height);
    Ok((decision, abandoned, unverified))
}

/// Returns `genesis` without its last recovery if `reports` yield that very one, so that a member which has applied
/// the decision still derives the same id.
fn remove_own_record<'a>(
    genesis: &'a Genesis,
    reports: &[Report],
    chosen_hash: Option<Digest>,
) -> Cow<'a, Genesis> {
    let earlier_genesis = genesis.recoveries.split_last().and_then(|(last, earlier)| {
        let earlier_genesis = genesis.with_recoveries(earlier);
        let reports = resolve_members(&earlier_genesis, reports);
        let inventory = Inventory::new(&earlier_genesis, &reports).ok()?;
        let (decision, _) = select_decision(&earlier_genesis, &inventory, chosen_hash).ok()?;
        (decision.compute_point().id == last.id).then_some(earlier_genesis)
    });
    earlier_genesis.map_or(Cow::Borrowed(genesis), Cow::Owned)
}

/// Returns `reports` with the member of each key that only another report's changes name.
fn resolve_members<'a>(genesis: &Genesis, reports: &'a [Report]) -> Cow<'a, [Report]> {
    let mut resolved = Cow::from(reports);
    if reports.iter().any(|report| report.unknown_member.is_some()) {
        let epochs = collect_epochs(genesis, &Vec::from_iter(reports));
        for report in resolved.to_mut() {
            let find_member = |keys: &MemberKeys| keys.find_member(&epochs);
            report.member =
                (report.member).or_else(|| report.unknown_member.as_ref().and_then(find_member));
        }
    }
    resolved
}

fn select_decision(
    genesis: &Genesis,
    inventory: &Inventory,
    chosen_hash: Option<Digest>,
) -> Result<(Decision, Vec<ChainSummary>), DecisionError> {
    let chains = inventory.list_chains();
    let mut summaries = Vec::from_iter(chains.iter().map(|chain| chain.summary.clone()));
    let chain = match chosen_hash {
        Some(hash) => chains
            .iter()
            .find(|chain| chain.summary.hash == hash)
            .ok_or_else(|| DecisionError::UnknownChain(summaries.clone()))?,
        None if inventory.has_fork(&chains) => return Err(DecisionError::Fork(summaries)),
        None => chains
            .iter()
            .max_by_key(|chain| chain.summary.complete_height)
            .ok_or(DecisionError::NoBlock)?,
    };
    let (mut decision, epoch) = inventory.build_decision(genesis, chain)?;
    inventory.check_validators(&decision, epoch)?;
    let find_range = |other: &Chain| {
        find_disputed_range(
            &chain.hashes,
            decision.agreed.height,
            &other.hashes,
            other.summary.height,
        )
    };
    let ranges = chains.iter().filter_map(find_range);
    decision.disputed_ranges = merge_ranges(Vec::from_iter(ranges.chain(iter_inherited_ranges(
        &decision,
        genesis,
        &inventory.reports,
    ))));
    summaries.retain(|tip| {
        tip.height > decision.agreed.height || decision.chain.get(&tip.height) != Some(&tip.hash)
    });
    Ok((decision, summaries))
}

/// The verified content of all reports.
struct Inventory<'a> {
    reports: Vec<&'a Report>,
    /// The epochs of all chains, by their first blocks.
    epochs: BTreeMap<(Height, Digest), Genesis>,
    graph: BlockGraph,
    finalized: BTreeSet<(Height, Digest)>,
}

fn compute_first_block(epoch: &Genesis) -> (Height, Digest) {
    let header = BlockHeader::create_genesis(&epoch.build_committee());
    (header.height, header.get_hash())
}

/// Returns the epochs of all chains in the order of their first blocks, each once per list of recoveries under
/// which its changes are valid.
fn collect_epochs(genesis: &Genesis, reports: &[&Report]) -> Vec<Genesis> {
    let (mut epochs, own_changes) = (BTreeMap::new(), genesis.list_changes(0));
    let mut change_lists = Vec::from_iter(reports.iter().flat_map(|report| &report.change_lists));
    change_lists.push(&own_changes);
    change_lists.dedup();
    let mut histories = Vec::new();
    for history in iter_histories(genesis, reports) {
        if histories.contains(&history) {
            continue;
        }
        histories.push(history);
        for changes in &change_lists {
            let mut last_epoch = genesis.find_epoch(Height(0)).with_recoveries(history);
            // The changes before an invalid one stay applied.
            _ = last_epoch.apply_changes(changes);
            for epoch in last_epoch.iter_epochs() {
                epochs
                    .entry((compute_first_block(epoch), histories.len()))
                    .or_insert_with(|| epoch.clone());
            }
        }
    }
    epochs.into_values().collect()
}

impl<'a> Inventory<'a> {
    fn new(genesis: &Genesis, reports: &'a [Report]) -> Result<Self, DecisionError> {
        let mut members = BTreeSet::new();
        for report in reports {
            if report.chain_id != genesis.compute_chain_id() {
                return Err(DecisionError::ForeignReport(report.get_node_name()));
            }
            if let Some(member) = report
                .member
                .map(|member| member.name)
                .filter(|&member| !members.insert(member))
            {
                return Err(DecisionError::DuplicateReport(member));
            }
        }
        let mut reports = Vec::from_iter(reports);
        reports.sort_by_cached_key(|report| {
            (
                report.member,
                Digest::hash_value("vatrena/6/report", report),
            )
        });
        let (mut epochs, mut graph) = (BTreeMap::new(), BlockGraph::default());
        for epoch in collect_epochs(genesis, &reports).into_iter().rev() {
            graph.add_epoch(&epoch);
            epochs.insert(compute_first_block(&epoch), epoch);
        }
        let mut inventory = Self {
            epochs,
            reports,
            graph,
            finalized: BTreeSet::new(),
        };
        inventory.verify_blocks();
        Ok(inventory)
    }

    fn verify_blocks(&mut self) {
        self.finalized.extend(self.epochs.keys());
        self.reports
            .iter()
            .for_each(|report| self.graph.add_headers(&report.headers));
        for certificate in self.reports.iter().flat_map(|report| &report.certificates) {
            if self.graph.add_certificate(certificate)
                && !matches!(certificate, BlockCertificate::Lock(_))
            {
                let block = certificate.get_block();
                // Without its header, the block of a commit certificate may be padding.
                let header = self.graph.iter_ancestors(&block.1).next();
                let executed = matches!(certificate, BlockCertificate::Results(_)).then_some(block);
                self.finalized
                    .extend(executed.or(header.map(|header| (header.height, header.get_hash()))));
            }
        }
        for certificate in self
            .reports
            .iter()
            .flat_map(|report| &report.earlier_certificates)
        {
            self.graph.add_certificate(certificate);
        }
    }

    /// Describes the data of each report that may have a finalized block above `agreed_height`, and is in no chain.
    fn list_unverified(&self, agreed_height: Height) -> Vec<String> {
        let mut descriptions = Vec::new();
        for report in &self.reports {
            let name = report.get_node_name();
            let omissions =
                (report.omissions.iter()).filter(|omission| omission.last_height > agreed_height);
            descriptions.extend(
                omissions
                    .map(|omission| format!("{name}: {}", omission.description.escape_debug())),
            );
            let blocks = report.certificates.iter().map(BlockCertificate::get_block);
            let invalid_blocks =
                blocks.filter(|(_, hash)| self.graph.get_certificates(hash).is_empty());
            if let Some((height, _)) = invalid_blocks
                .max()
                .filter(|(height, _)| *height > agreed_height)
            {
                descriptions.push(format!(
                    "{name}: no known committee has signed its certificate of block {height}, so the reports lack a \
                     change or an earlier recovery. Pass a genesis file that has it in --genesis. A node \
                     that was restored from a store of 0.6.0 regains its changes if it is started once"
                ));
            }
        }
        descriptions
    }

    /// Returns the chains, longest first.
    fn list_chains(&self) -> Vec<Chain> {
        let list_first_blocks = |epoch: &Genesis| -> ChainHashes {
            epoch
                .iter_epochs()
                .map(compute_first_block)
                .filter(|(height, _)| *height > 0)
                .collect()
        };
        let epoch_chains = Vec::from_iter(self.epochs.values().map(list_first_blocks));
        let own_chains = self.reports.iter().map(|report| &report.own_chain);
        let known_chains = Vec::from_iter(epoch_chains.iter().chain(own_chains));
        let mut chains = Vec::<Chain>::new();
        for &(height, hash) in self.finalized.iter().rev() {
            let contains_block =
                |chain: &&Chain| height == 0 || chain.hashes.get(&height) == Some(&hash);
            let longer_chains = Vec::from_iter(chains.iter().filter(contains_block));
            if longer_chains
                .iter()
                .any(|chain| chain.hashes.contains_key(&(height + 1)))
            {
                continue;
            }
            let mut hashes = self.graph.collect_chain((height, hash), &known_chains);
            let extension = self.graph.find_extension((height, hash));
            let is_superseded = chains.iter().any(|longer| {
                !longer.contradicts_blocks(&hashes) && self.supersedes_extension(longer, &extension)
            });
            if !is_superseded {
                hashes.extend(extension);
            }
            let is_on_chain = |report: &&&Report| {
                report
                    .own_chain
                    .last_key_value()
                    .is_some_and(|(height, hash)| hashes.get(height) == Some(hash))
            };
            let summary = ChainSummary {
                height,
                hash,
                complete_height: find_complete_height(&self.graph, &hashes, &self.reports),
                node_names: self
                    .reports
                    .iter()
                    .filter(is_on_chain)
                    .map(|report| report.get_node_name())
                    .collect(),
            };
            // If a longer chain lacks the next header, a lock may lead further than that chain does.
            let complete_heights = longer_chains
                .iter()
                .map(|chain| chain.summary.complete_height);
            if complete_heights.max() < Some(summary.complete_height) {
                chains.push(Chain { summary, hashes });
            }
        }
        chains
    }

    /// Returns whether `chain` has finalized other blocks in place of those of `extension`. Its samples may have none
    /// of their heights, so a block from after a later recovery counts too.
    fn supersedes_extension(&self, chain: &Chain, extension: &ChainHashes) -> bool {
        chain.contradicts_blocks(extension)
            || self.find_finalized_recovery(chain) > self.find_last_recovery(extension)
    }

    /// Returns the number of the last recovery before any of `blocks` whose header is known.
    fn find_last_recovery<'b>(
        &self,
        blocks: impl IntoIterator<Item = (&'b Height, &'b Digest)>,
    ) -> Option<u16> {
        let headers =
            (blocks.into_iter()).filter_map(|(&height, hash)| self.graph.find_header(height, hash));
        headers.map(|header| get_recovery_number(header.view)).max()
    }

    fn find_finalized_recovery(&self, chain: &Chain) -> Option<u16> {
        self.find_last_recovery(chain.hashes.range(..=chain.summary.height))
    }

    /// The samples may miss a short branch far below the end of the other chain. So evidence counts too, and so does
    /// a recovery that only the shorter chain has passed through.
    fn has_fork(&self, chains: &[Chain]) -> bool {
        let has_missed_recovery = |longer: &Chain, shorter: &Chain| {
            let ChainSummary { height, hash, .. } = longer.summary;
            height >= shorter.summary.height
                && self.graph.find_header(height, &hash).is_some()
                && self.find_finalized_recovery(longer) < self.find_finalized_recovery(shorter)
        };
        (chains.len() > 1 && self.reports.iter().any(|report| report.has_fork_evidence))
            || chains.iter().any(|chain| {
                (chains.iter()).any(|other| {
                    chain.contradicts_chain(other) || has_missed_recovery(chain, other)
                })
            })
    }

    /// Returns the decision to continue `chain`, and the epoch of its agreed block.
    fn build_decision(
        &self,
        genesis: &Genesis,
        chain: &Chain,
    ) -> Result<(Decision, &Genesis), DecisionError> {
        let blocks = self.graph.list_proven_blocks(&chain.hashes);
        let headers = blocks.iter().flat_map(|block| {
            self.graph
                .iter_padding(block.header.get_hash())
                .chain([&block.header])
        });
        let headers = Vec::from_iter(headers.cloned());
        let agreed = blocks
            .iter()
            .map(|block| &block.header)
            .find(|header| header.height <= chain.summary.complete_height);
        let last_number = self
            .reports
            .iter()
            .map(|report| report.recovery_number)
            .fold(genesis.get_recovery_number(), u16::max);
        let mut decision = Decision {
            number: last_number.saturating_add(1),
            agreed: agreed.ok_or(DecisionError::NoBlock)?.clone(),
            changes: Vec::new(),
            earlier_recoveries: Vec::new(),
            disputed_ranges: Vec::new(),
            members: self
                .reports
                .iter()
                .filter_map(|report| report.member)
                .collect(),
            reported_tips: self
                .reports
                .iter()
                .flat_map(|report| [report.highest_hash, report.forked_store_hash])
                .flatten()
                .collect(),
            chain: chain.hashes.clone(),
            certificates: headers
                .iter()
                .flat_map(|header| self.graph.get_certificates(&header.get_hash()))
                .cloned()
                .collect(),
            headers,
        };
        // An epoch whose first block is not among the samples is tried last: only its signatures identify it.
        for is_sampled in [true, false] {
            for ((height, hash), epoch) in self.epochs.iter().rev() {
                if chain.hashes.get(height) == is_sampled.then_some(hash) {
                    decision.changes = epoch.list_changes(0);
                    let Some(history) = select_history(&decision, genesis, &self.reports) else {
                        continue;
                    };
                    decision.earlier_recoveries = history.to_vec();
                    if decision.verify_blocks(genesis).is_ok() {
                        return Ok((decision, epoch));
                    }
                }
            }
        }
        let number = get_recovery_number(decision.agreed.view);
        let is_listed = number == 0
            || iter_histories(genesis, &self.reports)
                .any(|history| history.last().is_some_and(|last| last.number == number));
        Err(match is_listed {
            true => DecisionError::Unproven,
            false => DecisionError::UnknownRecovery(number),
        })
    }

    /// Fails unless the reporting validators of `epoch` can continue from the agreed block by themselves.
    fn check_validators(&self, decision: &Decision, epoch: &Genesis) -> Result<(), DecisionError> {
        let mut reports = self.reports.clone();
        reports.retain(|report| {
            epoch
                .iter_active_members()
                .any(|(_, entry)| Some(entry.name) == report.member.map(|member| member.name))
        });
        let (actual, expected) = (reports.len(), epoch.build_committee().get_quorum());
        if actual < expected {
            return Err(DecisionError::NoQuorum {
                epoch: epoch.get_epoch(),
                actual,
                expected,
            });
        }
        let complete_height = find_complete_height(&self.graph, &decision.chain, &reports);
        match complete_height < decision.agreed.height {
            true => Err(DecisionError::NoValidatorHasBlock(complete_height + 1)),
            false => Ok(()),
        }
    }
}
