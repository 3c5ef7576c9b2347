//! Scenarios of whole clusters. All durations are virtual, with Δ = 50 ms and 3 ms links.

mod clock_steps;
mod distant_leaders;
mod elections;
mod faulty_leaders;
mod harness;
mod honest_leaders;
mod inflation;
mod known_issues;
mod late_answers;
mod recovery;
mod steady_state;
mod sustained_deadline;
mod time_bounds;
mod voter_sets;
