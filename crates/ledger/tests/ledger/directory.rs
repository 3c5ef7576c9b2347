//! The directory of members: its adoption, the ownership of account names, and the limits on state.

use vatrena_ledger::{
    AccountState, Ledger, MAX_REVOKED_CREDENTIALS, RANGES_PER_ACCOUNT, StateTree, UsedIds,
};
use vatrena_types::Outcome::*;
use vatrena_types::testing::{TestNetwork, get_euro, parse_account};
use vatrena_types::{
    AccountStatus, DEFAULT_MAX_ACCOUNTS, Directory, FormerRoutingIds, MemberProfile, Operation,
    Outcome, PaymentDetails, Transaction, ValidatorIndex, decode, encode,
};

use crate::{
    SIGNING_KEY, create_body, create_profile, derive_public_key, execute_body, get_account,
};

/// A network of four members that began without a directory.
struct OldNetwork {
    ledger: Ledger,
    next_sequence: u64,
}

impl OldNetwork {
    fn new() -> Self {
        Self::with_genesis_version(1)
    }

    fn with_genesis_version(version: u32) -> Self {
        let mut genesis = TestNetwork::new(4).genesis;
        genesis.version = version;
        for validator in &mut genesis.validators {
            validator.admin_key = derive_public_key(validator.name.as_str());
        }
        Self {
            ledger: Ledger::create_genesis(&genesis, None).unwrap(),
            next_sequence: 0,
        }
    }

    fn execute_operation(
        &mut self,
        signer: &str,
        operation: Operation,
        remittance: &[u8],
    ) -> Outcome {
        self.next_sequence += 1;
        let body = create_body(signer, self.next_sequence, operation);
        let transaction = Transaction::sign_body(body, remittance, &SIGNING_KEY).unwrap();
        self.ledger
            .execute_transaction(&transaction, 1, &mut UsedIds::default())
            .outcome
    }

    fn approve_directory(&mut self, signer: &str, directory: &Directory) -> Outcome {
        self.execute_operation(signer, Operation::ApproveDirectory, &encode(directory))
    }

    fn adopt_profiles(&mut self, members: Vec<MemberProfile>) {
        let directory = Directory { members };
        for signer in ["member-1", "member-2", "member-3"] {
            assert_eq!(self.approve_directory(signer, &directory), Settled);
        }
    }

    fn open_account(&mut self, member: &str, name: &str) -> Outcome {
        let operation = Operation::OpenAccount {
            account: parse_account(name),
            currency: get_euro(),
            key: derive_public_key(name),
        };
        self.execute_operation(member, operation, &[])
    }

    /// The accounts are empty, so an authorized payment is rejected for its funds.
    fn use_sequence(&mut self, payer: &str, sequence: u64) -> Outcome {
        let operation = Operation::Pay {
            payee: parse_account(payer),
            currency: get_euro(),
            amount: 1,
        };
        execute_body(
            &mut self.ledger,
            &create_body(payer, sequence, operation),
            1,
        )
        .outcome
    }

    fn restore_snapshot(&mut self) {
        self.ledger =
            Ledger::from_accounts(decode(&encode(self.ledger.get_accounts())).unwrap()).unwrap();
    }
}

#[test]
fn only_protocol_version_3_records_the_former_owners_of_a_routing_id() {
    for (genesis_version, expected) in [(5, &[][..]), (6, &["member-0", "member-2"])] {
        let mut network = OldNetwork::with_genesis_version(genesis_version);
        for owner in [Some("member-0"), None, Some("member-2"), Some("member-3")] {
            let profile = owner.map(|owner| create_profile(owner, &["BANKAAAA"], &[]));
            network.adopt_profiles(Vec::from_iter(profile));
        }
        network.restore_snapshot();
        let record = (get_account(&network.ledger, "member-1").status).get_member_record();
        let stored = record.and_then(|record| record.directory.clone());
        assert_eq!(stored.is_none(), expected.is_empty());
        let (former_ids, id) = (
            FormerRoutingIds(stored.unwrap_or_default()),
            "BANKAAAA123".parse().unwrap(),
        );
        assert!((former_ids.iter_owners(&id)).eq(expected.iter().map(|name| parse_account(name))));
        assert!(network.ledger.get_directory().unwrap().members[3].is_agent(&id));
    }
}

#[test]
fn a_quorum_of_equal_approvals_adopts_a_directory() {
    let mut network = OldNetwork::new();
    let mut tree = StateTree::new(network.ledger.get_accounts());
    let [first, second] = ["BANKAAAA", "BANKBBBB"].map(|bic| Directory {
        members: vec![create_profile("member-2", &[bic], &[])],
    });
    let find_routing_id =
        |ledger: &Ledger| Some(ledger.get_directory()?.members[2].routing_ids[0].to_string());
    for (signer, directory, expected) in [
        ("member-0", &first, None),
        ("member-0", &first, None),
        ("member-1", &first, None),
        ("member-2", &second, None),
        ("member-1", &second, None),
        ("member-3", &first, None),
        ("member-2", &first, Some("BANKAAAA")),
        // The adoption has cleared the approval of member-1.
        ("member-0", &second, Some("BANKAAAA")),
        ("member-3", &second, Some("BANKAAAA")),
        ("member-1", &second, Some("BANKBBBB")),
    ] {
        assert_eq!(network.approve_directory(signer, directory), Settled);
        tree.update_accounts(&network.ledger.take_changes());
        assert_eq!(tree, StateTree::new(network.ledger.get_accounts()));
        network.restore_snapshot();
        assert_eq!(
            find_routing_id(&network.ledger).as_deref(),
            expected,
            "after {signer}"
        );
    }
    assert_eq!(network.open_account("member-0", "alice"), Settled);
    assert_eq!(network.approve_directory("alice", &first), NotPermitted);
}

#[test]
fn an_invalid_directory_is_never_adopted() {
    let create_pair = |first: (&[&str], &[&str]), second: (&[&str], &[&str])| {
        vec![
            create_profile("member-0", first.0, first.1),
            create_profile("member-1", second.0, second.1),
        ]
    };
    for members in [
        vec![create_profile("stranger", &[], &[])],
        vec![create_profile("member-0", &[], &[]); 2],
        create_pair((&["BANKAAAAXXX"], &[]), (&["BANKAAAA"], &[])),
        create_pair((&["BANKAAAA123"], &[]), (&["BANKAAAA"], &[])),
        create_pair((&["BANKAAAA"], &[]), (&["BANKAAAA123"], &[])),
        create_pair((&[], &["DE??3704"]), (&[], &["de89370400"])),
        create_pair((&[], &["DE89370400"]), (&[], &["D?"])),
    ] {
        let (mut network, directory) = (OldNetwork::new(), Directory { members });
        let outcomes = ["member-0", "member-1", "member-2"]
            .map(|signer| network.approve_directory(signer, &directory));
        assert_eq!(
            outcomes,
            [Settled, Settled, InvalidDirectory],
            "{directory:?}"
        );
        assert_eq!(network.ledger.get_directory(), None);
    }
    assert_eq!(
        OldNetwork::new().execute_operation("member-0", Operation::ApproveDirectory, b"text"),
        InvalidDirectory
    );
}

#[test]
fn a_member_opens_only_its_own_account_numbers() {
    let mut network = OldNetwork::new();
    assert_eq!(
        network.open_account("member-0", "FR1420041010050500013M02606"),
        Settled
    );
    network.adopt_profiles(vec![create_profile(
        "member-1",
        &[],
        &["DE??37040044", "555"],
    )]);
    for (name, expected) in [
        ("DE89370400440532013000", [ForeignAccount, Settled]),
        ("de02370400440000000001", [ForeignAccount, Settled]),
        ("55512345", [ForeignAccount, Settled]),
        ("member-1.EUR", [ForeignAccount, Settled]),
        ("member-2.EUR", [ForeignAccount, ForeignAccount]),
        ("GB29NWBK60161331926819", [ForeignAccount, ForeignAccount]),
        ("55", [Settled, AccountExists]),
        ("erin", [Settled, AccountExists]),
    ] {
        assert_eq!(
            ["member-0", "member-1"].map(|member| network.open_account(member, name)),
            expected,
            "{name}"
        );
    }
}

#[test]
fn the_state_of_a_member_is_bounded() {
    let mut network = OldNetwork::new();
    let create_limited = |max_accounts| MemberProfile {
        max_accounts,
        ..create_profile("member-0", &[], &[])
    };
    network.adopt_profiles(vec![create_limited(2)]);
    assert_eq!(
        ["alice", "bob", "carol"].map(|name| network.open_account("member-0", name)),
        [Settled, Settled, MemberLimit]
    );
    assert_eq!(network.open_account("member-1", "dave"), Settled);

    // The first account takes the whole pool, and the second keeps its own ranges.
    let count_ranges = |network: &mut OldNetwork, payer| {
        for index in 1..100 {
            network.use_sequence(payer, 3 * index);
        }
        get_account(&network.ledger, payer)
            .sequences
            .get_range_count()
    };
    assert_eq!(count_ranges(&mut network, "alice"), 3 * RANGES_PER_ACCOUNT);
    network.restore_snapshot();
    assert_eq!(count_ranges(&mut network, "bob"), RANGES_PER_ACCOUNT);
    assert_eq!(count_ranges(&mut network, "dave"), 99);

    // Extending a range is free, and joining two returns one to the pool.
    let outcomes = [1000, 4, 1000, 5, 1000, 2000]
        .map(|sequence| network.use_sequence("alice", sequence) == SequenceLimit);
    assert_eq!(outcomes, [true, false, true, false, false, true]);
    let details = PaymentDetails {
        reference: Some("R".parse().unwrap()),
        ..PaymentDetails::default()
    };
    let body = create_body("alice", 0, Operation::ReserveId);
    let with_id = vatrena_types::testing::sign_legacy_payment(body, &details, &[], &SIGNING_KEY);
    assert!(
        network
            .ledger
            .authorize_transaction(&with_id, 1, &UsedIds::default())
            .is_ok()
    );

    network.adopt_profiles(vec![create_limited(3)]);
    assert_eq!(network.open_account("member-0", "carol"), Settled);
    assert_eq!(network.use_sequence("alice", 2000), InsufficientFunds);
}

#[test]
fn a_member_revokes_a_bounded_number_of_its_own_credentials() {
    let mut network = OldNetwork::new();
    let max_count = MAX_REVOKED_CREDENTIALS as u64;
    for serial in (0..=max_count).chain([0]) {
        let outcome =
            network.execute_operation("member-1", Operation::RevokeCredential { serial }, &[]);
        assert_eq!(
            outcome,
            if serial < max_count {
                Settled
            } else {
                MemberLimit
            }
        );
    }
    network.restore_snapshot();
    let revoked = [(1, 0), (1, max_count), (0, 0)].map(|(member, serial)| {
        network
            .ledger
            .is_credential_revoked(ValidatorIndex(member), serial)
    });
    assert_eq!(revoked, [true, false, false]);
    assert_eq!(network.ledger.get_directory(), None);
}

/// Returns the salt of a customer's account.
fn find_salt(ledger: &Ledger, name: &str) -> Option<[u8; 16]> {
    match get_account(ledger, name).status {
        AccountStatus::Salted { salt, .. } => Some(salt),
        _ => None,
    }
}

#[test]
fn the_first_directory_salts_every_customer_and_keeps_it_frozen() {
    let freeze_alice = |network: &mut OldNetwork, is_frozen| {
        let account = parse_account("alice");
        let operation = Operation::SetFrozen { account, is_frozen };
        assert_eq!(
            network.execute_operation("member-0", operation, &[]),
            Settled
        );
    };
    // The networks differ only in an account that neither alice's member nor the last approver can read.
    let [salts, other_salts] = ["bob", "dave"].map(|neighbor| {
        let mut network = OldNetwork::new();
        let mut tree = StateTree::new(network.ledger.get_accounts());
        assert_eq!(network.open_account("member-0", "alice"), Settled);
        assert_eq!(network.open_account("member-1", neighbor), Settled);
        freeze_alice(&mut network, true);
        assert_eq!(
            get_account(&network.ledger, "alice").status,
            AccountStatus::Frozen
        );
        tree.update_accounts(&network.ledger.take_changes());

        network.adopt_profiles(Vec::new());
        assert_eq!(network.open_account("member-1", "carol"), Settled);
        tree.update_accounts(&network.ledger.take_changes());
        assert_eq!(tree, StateTree::new(network.ledger.get_accounts()));
        let salts =
            ["alice", neighbor, "carol"].map(|name| find_salt(&network.ledger, name).unwrap());
        assert_eq!(network.use_sequence("alice", 1), PayerFrozen);

        network.restore_snapshot();
        network.adopt_profiles(Vec::new());
        freeze_alice(&mut network, false);
        assert_eq!(network.use_sequence("alice", 2), InsufficientFunds);
        assert_eq!(find_salt(&network.ledger, "alice"), Some(salts[0]));
        salts
    });
    assert!(salts[0] != salts[1] && salts[1] != salts[2] && salts[0] != other_salts[0]);
}

#[test]
fn every_customer_of_a_new_network_has_a_salt() {
    let ledger = crate::create_ledger();
    let customers = ledger
        .get_accounts()
        .iter()
        .filter(|account| account.get_member().is_some());
    let salts = customers.map(|account| find_salt(&ledger, account.id.as_str()).unwrap());
    let salts = Vec::from_iter(salts);
    assert!(salts.len() > 1 && salts[0] != salts[1]);
}

#[test]
fn a_network_without_a_directory_reports_what_exceeds_the_default_limits() {
    let mut network = OldNetwork::new();
    let exceeds_limits = |network: &OldNetwork, payer: &str, sequence, operation| {
        let body = create_body(payer, sequence, operation);
        let transaction = Transaction::sign_body(body, &[], &SIGNING_KEY).unwrap();
        let (index, _) = network.ledger.find_account(&body.payer).unwrap();
        network.ledger.exceeds_default_limits(index, &transaction)
    };
    let opening = Operation::OpenAccount {
        account: parse_account("carol"),
        currency: get_euro(),
        key: derive_public_key("carol"),
    };
    assert_eq!(network.open_account("member-0", "alice"), Settled);
    assert_eq!(network.open_account("member-1", "bob"), Settled);
    assert!(!exceeds_limits(&network, "member-0", 9, opening));

    // With alice's copies, member-0 has the default number of accounts and has used its pool of ranges.
    for sequence in 0..2 * u64::from(RANGES_PER_ACCOUNT) {
        network.use_sequence("alice", 10 * sequence);
    }
    assert!(!exceeds_limits(&network, "alice", 5, opening));
    let mut accounts = network.ledger.get_accounts().to_vec();
    accounts.extend((1..DEFAULT_MAX_ACCOUNTS).map(|index| AccountState {
        id: parse_account(&format!("copy-{index}")),
        ..get_account(&network.ledger, "alice").clone()
    }));
    network.ledger = Ledger::from_accounts(accounts).unwrap();
    for (payer, sequence, expected) in [
        ("member-0", 9, true),
        ("member-1", 9, false),
        ("alice", 5, true),
        ("alice", 11, false),
        ("bob", 5, false),
    ] {
        assert_eq!(
            exceeds_limits(&network, payer, sequence, opening),
            expected,
            "{payer} {sequence}"
        );
    }
    network.adopt_profiles(Vec::new());
    assert!(!exceeds_limits(&network, "member-0", 9, opening));
}

/// Lets each of the customers `names` in turn use sequences with gaps, and returns their range counts.
fn exhaust_ranges<const N: usize>(names: [&str; N]) -> [u32; N] {
    let mut network = OldNetwork::with_genesis_version(vatrena_types::GENESIS_VERSION);
    network.adopt_profiles(vec![MemberProfile {
        max_accounts: 6,
        ..create_profile("member-0", &[], &[])
    }]);
    names.map(|name| {
        assert_eq!(network.open_account("member-0", name), Settled);
        for index in 1..100 {
            network.use_sequence(name, 3 * index);
        }
        let account = get_account(&network.ledger, name);
        account.sequences.get_range_count()
    })
}

#[test]
fn one_customer_leaves_a_part_of_the_pool_to_the_others() {
    let range_counts = exhaust_ranges(["alice", "bob", "carol", "dave"]);
    // Each pool has 24 ranges, and the second one gives an account at most 12.
    assert_eq!(range_counts, [4 + 24, 4 + 12, 4 + 12, 4]);
}

/// A known issue: a member's accounts share its pools.
#[test]
#[should_panic(expected = "another account has taken the ranges")]
fn range_limit_of_an_account_does_not_depend_on_the_other_accounts() {
    let ([expected], [_, range_count]) =
        (exhaust_ranges(["bob"]), exhaust_ranges(["alice", "bob"]));
    assert_eq!(
        range_count, expected,
        "another account has taken the ranges"
    );
}
