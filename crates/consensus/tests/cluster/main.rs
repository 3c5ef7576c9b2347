//! Scenarios of whole clusters. All durations are virtual, with Δ = 50 ms and 3 ms links.

mod clock_steps;
mod elections;
mod faulty_leaders;
mod harness;
mod honest_leaders;
mod inflation;
mod late_answers;
mod recovery;
mod steady_state;
