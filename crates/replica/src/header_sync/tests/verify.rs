use std::sync::Arc;

use proptest::prelude::*;
use vatrena_types::{
    BlockFields, BlockHeader, CertificateError, CommitVote, Committee, Digest, FinalizedBlock,
    Height, PublicKey, RecoveryPoint, encode,
    testing::{TestNetwork, derive_key, extend_block},
};

use super::{create_chain, forge_block};
use crate::{
    header_sync::{
        message::{MAX_RESPONSE_BYTES, Message, get_chunk_length},
        verify::{MAX_UNCERTIFIED_RUN, ResponseError, verify_response},
    },
    state_transfer::tests::certify_empty_change,
};

fn list_proven(
    network: &TestNetwork,
    blocks: &[FinalizedBlock],
    stored: &[FinalizedBlock],
) -> Result<Vec<Height>, ResponseError> {
    let get_stored = |height| {
        stored
            .iter()
            .find(|block| block.header.height == height)
            .cloned()
    };
    let proven = verify_response(
        &network.committee,
        Height(1)..=Height(100),
        &encode(blocks),
        get_stored,
    )?;
    Ok(proven.iter().map(|block| block.header.height).collect())
}

#[test]
fn block_is_proven_by_its_certificate_or_by_a_proven_child() {
    let network = TestNetwork::new(4);
    let chain = create_chain(&network, 6, |height| height % 3 == 0);
    assert_eq!(
        list_proven(&network, &chain[..5], &[]),
        Ok([3, 2, 1].map(Height).to_vec())
    );
    assert_eq!(
        list_proven(&network, &chain[..5], &chain[5..]),
        Ok([5, 4, 3, 2, 1].map(Height).to_vec())
    );
    let with_hole = [&chain[..1], &chain[2..3]].concat();
    assert_eq!(
        list_proven(&network, &with_hole, &[]),
        Ok([3].map(Height).to_vec())
    );
}

#[test]
fn forged_header_with_the_true_certificate_is_no_fork() {
    let network = TestNetwork::new(4);
    let chain = create_chain(&network, 3, |_| true);
    let forged = FinalizedBlock {
        certificate: chain[1].certificate.clone(),
        ..forge_block(&chain[1], Height(2))
    };
    for stored in [&chain[..], &chain[2..]] {
        assert_eq!(
            list_proven(&network, std::slice::from_ref(&forged), stored),
            Err(ResponseError::WrongHeader(Height(2)))
        );
    }
}

#[test]
fn stripped_certificates_limit_what_a_response_contributes() {
    let network = TestNetwork::new(4);
    let chain = create_chain(&network, 100, |height| height == 100);
    assert_eq!(
        list_proven(&network, &chain, &[]).unwrap().len(),
        MAX_UNCERTIFIED_RUN + 1
    );
}

#[test]
fn each_kind_of_invalid_response_is_named() {
    let network = TestNetwork::new(4);
    let chain = create_chain(&network, 3, |height| height > 1);
    let mut short = chain[1].clone();
    Arc::make_mut(short.certificate.as_mut().unwrap())
        .signatures
        .pop();
    let borrowed = FinalizedBlock {
        certificate: chain[2].certificate.clone(),
        ..chain[1].clone()
    };
    let cases = [
        (
            vec![forge_block(&chain[0], Height(1)), chain[1].clone()],
            ResponseError::WrongHeader(Height(1)),
        ),
        (
            vec![chain[1].clone(), chain[0].clone()],
            ResponseError::UnexpectedHeight(Height(1)),
        ),
        (
            vec![forge_block(&chain[1], Height::MAX)],
            ResponseError::UnexpectedHeight(Height::MAX),
        ),
        (vec![borrowed], ResponseError::ForeignCertificate(Height(2))),
        (
            vec![forge_block(&chain[1], Height(90))],
            ResponseError::InvalidCertificate {
                height: Height(90),
                cause: CertificateError::InvalidSignature,
            },
        ),
        (
            vec![short.clone(), chain[2].clone()],
            ResponseError::InvalidCertificate {
                height: Height(2),
                cause: CertificateError::SignatureCount {
                    actual: 2,
                    expected: 3,
                },
            },
        ),
    ];
    for (blocks, expected) in cases {
        assert_eq!(list_proven(&network, &blocks, &[]), Err(expected));
    }
    let proven = verify_response(
        &network.committee,
        Height(2)..=Height(2),
        &encode(&vec![short]),
        |height| (height == 2).then(|| chain[1].clone()),
    );
    assert_eq!(
        proven,
        Ok(vec![chain[1].clone()]),
        "the stored certificate replaces the unverified one"
    );
    assert!(matches!(
        list_proven(&network, &vec![chain[0].clone(); 257], &[]),
        Err(ResponseError::TooLarge(_))
    ));
}

#[test]
fn full_chunk_fits_a_response_for_every_committee_size() {
    for validator_count in [1, 4, 64, 256] {
        let network = TestNetwork::new(validator_count);
        let chunk = vec![
            create_chain(&network, 1, |_| true).remove(0);
            get_chunk_length(&network.committee) as usize
        ];
        assert!((16..).contains(&chunk.len()) && encode(&chunk).len() <= MAX_RESPONSE_BYTES);
    }
}

/// Returns the committee that follows that of `network`, and has `keys`.
fn create_successor(
    network: &TestNetwork,
    boundary: &FinalizedBlock,
    keys: Vec<Option<PublicKey>>,
) -> Committee {
    let change = certify_empty_change(network, boundary.header.clone());
    network.committee.create_successor(change.into(), keys)
}

#[test]
fn full_chunk_from_before_an_admission_is_valid_after_it() {
    let network = TestNetwork::new(64);
    let chunk_length = get_chunk_length(&network.committee) as usize;
    let chain = create_chain(&network, chunk_length, |height| {
        height % 16 == 0 || height == chunk_length as u64
    });
    let keys =
        (0..70).map(|index| Some(derive_key(&format!("validator-{index}")).get_public_key()));
    let committee = create_successor(&network, &chain[chunk_length - 1], keys.collect());
    assert!(get_chunk_length(&committee) < chunk_length as u64);
    let proven = verify_response(&committee, Height(1)..=Height::MAX, &encode(&chain), |_| {
        None
    });
    assert_eq!(proven.map(|blocks| blocks.len()), Ok(chunk_length));
}

#[test]
fn full_chunk_of_an_earlier_epoch_fits_a_response_after_suspensions() {
    let network = TestNetwork::new(64);
    let block = create_chain(&network, 1, |_| true).remove(0);
    let keys = (network.genesis.validators.iter().enumerate())
        .map(|(index, validator)| (index < 48).then_some(validator.key));
    let committee = create_successor(&network, &block, keys.collect());
    let size_bytes = encode(&vec![block; get_chunk_length(&committee) as usize]).len();
    assert!(size_bytes <= MAX_RESPONSE_BYTES, "{size_bytes} bytes");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn altered_response_proves_only_true_headers(index: prop::sample::Index, mask in 1..=255u8) {
        let network = TestNetwork::new(3);
        let chain = create_chain(&network, 4, |height| height % 2 == 0);
        let mut payload = Message::Response { request_id: 0, blocks: encode(&chain).into() }.encode().to_vec();
        *index.get_mut(&mut payload) ^= mask;
        if let Ok(Message::Response { blocks, .. }) = Message::decode(&payload) {
            let proven = verify_response(&network.committee, Height(1)..=Height::MAX, &blocks, |_| None).unwrap_or_default();
            prop_assert!(proven.iter().all(|block| chain.contains(block)));
        }
    }
}

#[test]
fn first_block_of_an_epoch_after_a_recovery_is_not_abandoned() {
    let mut network = TestNetwork::new(4);
    let abandoned = create_chain(&network, 2, |_| true);
    network.genesis.set_recovery(RecoveryPoint {
        id: Digest::ZERO,
        number: 1,
        agreed: abandoned[0].header.clone(),
    });
    network.committee = network.genesis.build_committee().into();
    let create_block = |header| FinalizedBlock {
        header,
        certificate: None,
    };
    let first = create_block(BlockHeader::new(BlockFields {
        view: 0,
        height: Height(6),
        ..BlockFields::clone(&abandoned[1].header)
    }));
    let header = BlockHeader::new(BlockFields {
        view: network.committee.get_start_view(),
        ..BlockFields::clone(&extend_block(&first.header, &[]))
    });
    let child = FinalizedBlock {
        certificate: Some(Arc::new(
            network.certify_statement(CommitVote(header.get_ref())),
        )),
        header,
    };
    let blocks = [first, child];
    assert_eq!(list_proven(&network, &blocks[..1], &[]), Ok(Vec::new()));
    assert_eq!(
        list_proven(&network, &blocks, &[]),
        Ok(vec![Height(7), Height(6)])
    );
    assert_eq!(
        list_proven(&network, &blocks[..1], &blocks[1..]),
        Ok(vec![Height(6)])
    );
    assert_eq!(
        list_proven(&network, &abandoned[1..], &[]),
        Err(ResponseError::WrongHeader(Height(2)))
    );
}
