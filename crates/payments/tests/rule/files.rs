//! The ids that are derived for a CSV file.

use vatrena_payment_file::{PaymentFile, ReadOptions};
use vatrena_payments::{Accounts, Binding, FileOptions, NamedRows, Payer, Plan};
use vatrena_types::testing::{TestNetwork, parse_account};
use vatrena_types::{SequenceSet, ValidatorIndex};

use crate::row::convert_day;

/// The expected values are what release 0.5.0 stored for this file. With other ones, a rerun would pay again.
#[test]
fn a_batch_has_the_ids_that_earlier_releases_derived() {
    let text = "payer,payee,amount,remittance,date,payee_name\n\
                alice,bob,1.00,Rent,2024-10-04,Bob\nalice,bob,2.00,,,\nalice,bob,2.00,,,\n";
    let genesis = TestNetwork::with_payment_ids(1, None).genesis;
    let read_options = ReadOptions {
        today: "2024-10-04".parse().unwrap(),
        ..ReadOptions::default()
    };
    let mut file = PaymentFile::parse(text.into(), &read_options).unwrap();
    let (member, mut accounts) = (ValidatorIndex(0), Accounts::default());
    let payer = Payer {
        member,
        currency: genesis.currencies[0].clone(),
        used_sequences: SequenceSet::default(),
        key_error: None,
    };
    accounts.payers.insert(parse_account("alice"), Ok(payer));
    let rows = NamedRows::new(std::mem::take(&mut file.rows), &genesis, None)
        .resolve_rows(&genesis, &accounts, None);
    let options = FileOptions {
        batch_id: Some("payroll".to_owned()),
        ..FileOptions::default()
    };
    let mut plan = Plan::new(file, rows, options, &genesis, convert_day(0).get_start_ms()).unwrap();
    let binding = Binding::select_binding(&plan).unwrap().unwrap();
    binding.identify_rows(&mut plan);

    let void = binding.create_payment(member, None);
    assert_eq!(
        &*void.remittance,
        "rows 6e5e6e66feb322302f1e287de354c48bc843e571be5529ca79d706c4a2b18161"
    );
    let payments = plan.rows.iter().map(|row| &row.payment).chain([&void]);
    assert_eq!(
        Vec::from_iter(
            payments.map(|payment| payment.details.reference.as_ref().unwrap().as_str())
        ),
        [
            "row-c0d8c8ca6f8678d6ac2b319a9e6d5155",
            "row-82c1167364994b813cda173d4781098f",
            "row-12a4ec63cb6daa8564d5a616d28de280",
            "batch-17836318bc14d26ad107ebdfcdfd588c",
        ]
    );
}
