//! Elections among 16 validators while 7 collude, with the real lottery and Δ = 100 ms (C9).

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use vatrena_consensus::{Blame, Config, Event, Input, Message, Phase};
use vatrena_types::{Certificate, Height, Parameters, Signature, ValidatorIndex};

use crate::harness::{Cluster, milliseconds};

const HONEST_COUNT: usize = 9;
/// The first honest validators. With the Byzantine ones they are a quorum with short round trips.
const NEAR_COUNT: usize = 2;
/// Just within the view change and the first deadline.
const VIEW_DURATION: Duration = milliseconds(620);

type Blames = BTreeMap<u64, BTreeMap<ValidatorIndex, Signature>>;

/// The Byzantine validators collect votes for as many of their views as they can, and enter the
/// next of those just before the honest validators would blame the term. They propose nothing.
struct Collusion {
    cluster: Cluster,
    honest: Vec<ValidatorIndex>,
    byzantine: Vec<ValidatorIndex>,
    honest_blames: Rc<RefCell<Blames>>,
    /// The views that a certificate of the Byzantine validators has started.
    byzantine_views: BTreeSet<u64>,
    view_started_at: Duration,
}

impl Collusion {
    /// `far_delay` is the delay of each link of an honest validator that is not near.
    fn start_cluster(far_delay: Duration) -> Self {
        let mut cluster = Cluster::new(16);
        cluster.config = Config::new(Parameters::recommend_values(100, 64));
        let mut honest = cluster.list_validators();
        let byzantine = honest.split_off(HONEST_COUNT);
        let honest_blames = Rc::<RefCell<Blames>>::default();
        let (blames, extra_delay) = (honest_blames.clone(), far_delay - cluster.control_delay);
        let is_far = |index| (NEAR_COUNT..HONEST_COUNT).contains(&usize::from(index));
        cluster.start_validators(&cluster.list_validators());
        for &index in &honest {
            for peer in cluster.list_validators() {
                if peer != index && (is_far(index) || is_far(peer)) {
                    let round_trip = Some(2 * far_delay);
                    cluster.apply_input(index, Input::LinkMeasured { peer, round_trip });
                }
            }
        }
        cluster.run_for(milliseconds(3_000));
        cluster.filter = Box::new(move |sender, target, message| {
            if usize::from(sender) >= HONEST_COUNT {
                return None;
            }
            if let Message::Blame { view, signature } = *message {
                let mut blames = blames.borrow_mut();
                blames.entry(view).or_default().insert(sender, signature);
            }
            Some(extra_delay * u32::from(is_far(sender) || is_far(target)))
        });
        Self {
            cluster,
            honest,
            byzantine,
            honest_blames,

            byzantine_views: BTreeSet::new(),
            view_started_at: Duration::ZERO,
        }
    }

    fn send_message(&mut self, peer: ValidatorIndex, target: ValidatorIndex, message: Message) {
        (self.cluster).apply_input(target, Input::Message { peer, message });
    }

    fn send_heartbeat(&mut self, peer: ValidatorIndex, target: ValidatorIndex, phase: Phase) {
        let message = Message::Heartbeat {
            view: self.cluster.get_status(target).view,
            finalized_height: Height(0),
            phase,
        };
        self.send_message(peer, target, message);
    }

    fn send_certificate(&mut self, view: u64, signers: &[ValidatorIndex]) {
        let statement = Blame { view };
        let signatures = (signers.iter()).map(|&signer| {
            (
                signer,
                self.cluster.signers[signer].sign_statement(&statement),
            )
        });
        let certificate = Arc::new(Certificate {
            statement,
            signatures: signatures.collect(),
        });
        for target in self.honest.clone() {
            let message = Message::BlameCertificate(certificate.clone());
            self.send_message(self.byzantine[0], target, message);
        }
    }

    /// Nominates the Byzantine tickets from the highest down, so that `target` blames in favor of each low one.
    fn solicit_votes(&mut self, target: ValidatorIndex, term: u64) {
        let draw_ticket =
            |&peer: &ValidatorIndex| (peer, self.cluster.signers[peer].draw_ticket(term));
        let mut tickets: Vec<_> = self.byzantine.iter().map(draw_ticket).collect();
        tickets.sort_by_key(|(_, ticket)| self.cluster.committee.compute_ticket_value(ticket));
        for (owner, ticket) in tickets.into_iter().rev() {
            self.send_message(
                owner,
                target,
                Message::Nomination {
                    term,
                    owner,
                    ticket,
                },
            );
        }
    }

    fn beats_every_honest_ticket(&self, view: u64) -> bool {
        let committee = &self.cluster.committee;
        let compute_value = |owner: ValidatorIndex| {
            committee.compute_ticket_value(
                &self.cluster.signers[owner].draw_ticket(committee.get_term(view)),
            )
        };
        let value = compute_value(committee.get_leader(view));
        self.honest
            .iter()
            .all(|&owner| value < compute_value(owner))
    }

    fn has_blamed(&self, validator: ValidatorIndex, next_term: u64) -> bool {
        let first_view = self.cluster.committee.get_term_start_view(next_term);
        self.honest_blames
            .borrow()
            .range(first_view..)
            .any(|(_, votes)| votes.contains_key(&validator))
    }

    /// Enters the next Byzantine view for which there are enough honest votes.
    fn enter_next_view(&mut self, view: u64) {
        let (committee, blames) = (&self.cluster.committee, self.honest_blames.borrow());

        let is_due = !committee.has_leader(view)
            || self.honest.contains(&committee.get_leader(view))
            || self.cluster.now >= self.view_started_at + VIEW_DURATION;
        let next = blames.range(view..).find(|(blamed_view, votes)| {
            votes.len() >= NEAR_COUNT
                && self
                    .byzantine
                    .contains(&committee.get_leader(**blamed_view + 1))
        });
        let Some((&blamed_view, votes)) = next.filter(|_| is_due) else {
            return;
        };
        let mut signers: Vec<_> = votes.keys().copied().take(NEAR_COUNT).collect();
        signers.extend(&self.byzantine);
        drop(blames);
        self.view_started_at = self.cluster.now;
        self.byzantine_views.insert(blamed_view + 1);
        self.send_certificate(blamed_view, &signers);
    }

    fn run_step(&mut self) {
        for target in self.honest.clone() {
            let term = self
                .cluster
                .committee
                .get_term(self.cluster.get_status(target).view)
                + 1;
            if usize::from(target) < NEAR_COUNT && self.has_blamed(target, term) {
                self.solicit_votes(target, term);
            }
            if self.cluster.now.as_millis().is_multiple_of(50) {
                for peer in self.byzantine.clone() {
                    self.send_heartbeat(peer, target, Phase::Voting);
                }
            }
        }
        self.enter_next_view(self.cluster.get_view());
        self.cluster.run_for(milliseconds(1));
    }

    /// Starts `term` without a leader, and runs until a block of a later term is finalized.
    fn run_elections(far_delay: Duration, term: u64) -> Self {
        let mut collusion = Self::start_cluster(far_delay);
        let deadline = collusion.cluster.now + Duration::from_secs(60);
        let last_view = collusion.cluster.committee.get_term_start_view(term) - 1;
        collusion.send_certificate(last_view, &collusion.honest.clone());
        while (collusion.cluster.validators[0]
            .stored_blocks
            .values()
            .next_back())
        .is_none_or(|header| header.view <= last_view)
        {
            assert!(
                collusion.cluster.now < deadline,
                "no block from term {term} on"
            );
            collusion.run_step();
        }
        collusion
    }
}

#[test]
fn byzantine_validators_win_no_more_elections_if_most_honest_ones_are_far() {
    let mut win_count = 0;
    for term in (10..=100).step_by(10) {
        let [_, far_views] = [3, 40].map(|delay_ms| {
            let collusion = Collusion::run_elections(milliseconds(delay_ms), term);
            for &view in &collusion.byzantine_views {
                assert!(
                    collusion.beats_every_honest_ticket(view),
                    "view {view}, {delay_ms} ms"
                );
            }
            collusion.byzantine_views
        });
        win_count += usize::from(!far_views.is_empty());
    }
    assert!((1..10).contains(&win_count), "{win_count} wins");
}

#[test]
fn saved_certificates_activate_no_second_view_in_a_term() {
    let mut successor_count = 0;
    for term in (10..=200).step_by(10) {
        let collusion = Collusion::run_elections(milliseconds(3), term);
        let committee = &collusion.cluster.committee;
        let mut active_terms = BTreeSet::new();
        for event in &collusion.cluster.validators[0].events {
            if let Event::ViewActivated { view } = *event {
                assert!(active_terms.insert(committee.get_term(view)), "view {view}");
            }
        }
        let views = collusion.byzantine_views.iter();
        let won_terms: BTreeSet<_> = views.map(|view| committee.get_term(*view)).collect();
        successor_count += collusion.byzantine_views.len() - won_terms.len();
    }
    assert!(successor_count > 0);
}
