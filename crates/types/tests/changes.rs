//! The verification of certified changes, which is all that a client trusts after its genesis file.

use std::sync::Arc;

use vatrena_types::{
    BlockFields, BlockHeader, Certificate, CertifiedChange, Change, ChangeAction, ChangeError,
    CommitVote, Digest, Genesis, Height, MemberStatus, ResultHeader, Signer, Statement, Vote,
    VoteSetting,
    testing::{TestNetwork, derive_key, extend_block, parse_account},
};

/// Signs `change` as the first block of the epoch of `genesis`, with the keys of `labels`.
fn certify_change(genesis: &Genesis, action: ChangeAction, labels: [&str; 2]) -> CertifiedChange {
    let change = Change {
        chain_id: genesis.compute_chain_id(),
        epoch: genesis.get_epoch() + 1,
        expires_at_ms: u64::MAX,
        actions: vec![action],
    };
    let block = extend_block(
        &BlockHeader::create_genesis(&genesis.build_committee()),
        &[],
    );
    let boundary = BlockHeader::new(BlockFields {
        child_setting: VoteSetting::EndOfEpoch {
            height: block.height,
            change: change.compute_digest(),
        },
        ..BlockFields::clone(&block)
    });
    let results = ResultHeader {
        block_hash: boundary.get_hash(),
        ..create_results(boundary.height)
    };
    CertifiedChange {
        change,
        boundary,
        certificate: Arc::new(certify_results(genesis, results, labels)),
    }
}

fn create_results(height: Height) -> ResultHeader {
    ResultHeader {
        height,
        block_hash: Digest::ZERO,
        timestamp_ms: 0,
        results_root: Digest::ZERO,
    }
}

/// Returns the signer of the last epoch in which the key of `label` votes.
fn find_signer(genesis: &Genesis, label: &str) -> Signer {
    (genesis.iter_epochs())
        .find_map(|epoch| Signer::new(Arc::new(epoch.build_committee()), derive_key(label)))
        .unwrap()
}

fn certify_results(
    genesis: &Genesis,
    statement: ResultHeader,
    labels: [&str; 2],
) -> Certificate<ResultHeader> {
    let signers = labels.map(|label| find_signer(genesis, label));
    let signatures = signers.map(|signer| (signer.get_index(), signer.sign_statement(&statement)));
    Certificate {
        statement,
        signatures: signatures.to_vec(),
    }
}

const FOUNDERS: [&str; 2] = ["validator-0", "validator-1"];

fn replace_first_key() -> ChangeAction {
    ChangeAction::SetValidatorKey {
        member: parse_account("member-0"),
        key: derive_key("replacement").get_public_key(),
    }
}

fn remove_member(name: &str) -> ChangeAction {
    ChangeAction::SetStatus {
        member: parse_account(name),
        status: MemberStatus::Removed,
    }
}

fn apply_change(genesis: &Genesis, certified: CertifiedChange) -> Result<Genesis, ChangeError> {
    let mut next = genesis.clone();
    next.apply_changes(&[Arc::new(certified)]).map(|()| next)
}

/// Returns a network of three validators, and its epoch 1 after `action`.
fn create_epochs(action: ChangeAction) -> (Genesis, Genesis) {
    let first = TestNetwork::new(3).genesis;
    let second = apply_change(&first, certify_change(&first, action, FOUNDERS)).unwrap();
    (first, second)
}

#[test]
fn a_change_keeps_the_chain_id_and_survives_the_genesis_file() {
    let (first, second) = create_epochs(replace_first_key());
    assert_eq!(second.compute_chain_id(), first.compute_chain_id());
    assert_eq!(Genesis::parse_toml(&second.format_toml()).unwrap(), second);
}

#[test]
fn an_altered_change_is_refused() {
    let genesis = TestNetwork::new(3).genesis;
    let valid = certify_change(&genesis, replace_first_key(), FOUNDERS);
    let other = certify_change(&genesis, remove_member("member-2"), FOUNDERS);
    for forged in [
        CertifiedChange {
            change: other.change.clone(),
            ..valid.clone()
        },
        CertifiedChange {
            certificate: valid.certificate.clone(),
            ..other
        },
    ] {
        let result = apply_change(&genesis, forged);
        assert!(matches!(result, Err(ChangeError::WrongBoundary(1))));
    }
    let mut forged = valid;
    Arc::make_mut(&mut forged.certificate).signatures.pop();
    let result = apply_change(&genesis, forged);
    assert!(matches!(result, Err(ChangeError::Certificate { .. })));
}

#[test]
fn the_actions_of_an_uncertified_change_are_not_examined() {
    let genesis = TestNetwork::new(3).genesis;
    let mut forged = certify_change(&genesis, remove_member("nobody"), FOUNDERS);
    Arc::make_mut(&mut forged.certificate).signatures.pop();
    let result = apply_change(&genesis, forged);
    assert!(matches!(result, Err(ChangeError::Certificate { .. })));
}

#[test]
fn retired_keys_certify_only_the_blocks_of_their_epoch() {
    for action in [replace_first_key(), remove_member("member-0")] {
        let (_, genesis) = create_epochs(action);
        let committee = genesis.build_committee();
        let is_certified = |height, labels| {
            let certificate = certify_results(&genesis, create_results(Height(height)), labels);
            certificate.verify_quorum(&committee).is_ok()
        };
        assert!(is_certified(1, FOUNDERS));
        assert!(!is_certified(2, FOUNDERS));
        assert!(is_certified(2, ["validator-1", "validator-2"]));
    }
}

#[test]
fn a_retired_key_cannot_certify_the_next_change() {
    let (_, genesis) = create_epochs(replace_first_key());
    let certify = |labels| certify_change(&genesis, remove_member("member-2"), labels);
    let result = apply_change(&genesis, certify(FOUNDERS));
    assert!(matches!(result, Err(ChangeError::Certificate { .. })));
    apply_change(&genesis, certify(["replacement", "validator-1"])).unwrap();
}

#[test]
fn a_rival_of_a_known_change_is_refused() {
    let (first, second) = create_epochs(replace_first_key());
    let rival = certify_change(&first, remove_member("member-2"), FOUNDERS);
    let result = apply_change(&second, rival);
    assert!(matches!(result, Err(ChangeError::Conflict(1))));
}

#[test]
fn a_vote_counts_only_in_its_epoch() {
    let (first, second) = create_epochs(replace_first_key());
    let block = BlockHeader::create_genesis(&second.build_committee());
    let vote = Vote(extend_block(&block, &[]).get_ref());
    let [old, new] = [&first, &second].map(|genesis| find_signer(genesis, "validator-1"));
    assert_ne!(old.sign_statement(&vote), new.sign_statement(&vote));
}

#[test]
fn a_later_committee_certifies_lost_results_but_no_commit() {
    let (first, second) = create_epochs(replace_first_key());
    let signers = ["replacement", "validator-1"]
        .map(|label| find_signer(&second, label).extend_to_earlier_blocks());
    fn certify_statement<T: Statement>(signers: &[Signer], statement: T) -> Certificate<T> {
        let sign = |signer: &Signer| (signer.get_index(), signer.sign_statement(&statement));
        let signatures = signers.iter().map(sign).collect();
        Certificate {
            statement,
            signatures,
        }
    }
    let results = certify_statement(&signers, create_results(Height(1)));
    assert_eq!(results.find_signing_epoch(&second.build_committee()), Ok(1));
    assert!(results.verify_quorum(&first.build_committee()).is_err());
    let block = second.get_last_change().unwrap().boundary.get_ref();
    let commit = certify_statement(&signers, CommitVote(block));
    assert!(commit.verify_quorum(&second.build_committee()).is_err());
}

#[test]
fn an_altered_copy_of_a_known_change_is_refused() {
    let first = TestNetwork::new(3).genesis;
    let certify = |labels| certify_change(&first, replace_first_key(), labels);
    let certified = certify(["validator-0", "validator-1"]);
    let second = apply_change(&first, certified.clone()).unwrap();
    apply_change(&second, certify(["validator-1", "validator-2"])).unwrap();
    let bytes = vatrena_types::encode(&certified);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        if let Ok(altered) = vatrena_types::decode(&altered) {
            assert!(apply_change(&second, altered).is_err(), "byte {index}");
        }
    }
}
