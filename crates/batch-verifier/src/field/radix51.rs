//! Five limbs of 51 bits, for a multiplier of 52 bits.

use super::{Field, LIMB_BITS, LIMB_COUNT, TWICE_MODULUS};
use crate::vector::{Multiplier52, unroll};

/// A factor has only one spare bit, so every operation propagates its carries, and accepts every value.
#[derive(Clone, Copy)]
pub struct Radix51<V>([V; LIMB_COUNT]);

impl<V: Multiplier52> Radix51<V> {
    /// Moves the excess of each limb to the next one. That of the last has the weight 2^255, which is 19 modulo p.
    #[inline(always)]
    fn reduce_limbs(limbs: [V; LIMB_COUNT]) -> Self {
        Self(unroll!(index in 0..5 => {
            let low_bits = limbs[index].keep_low_bits(LIMB_BITS);
            let carry = limbs[(index + 4) % 5].shift_right(LIMB_BITS);
            match index {
                0 => low_bits.add_small_product(carry, V::create_constant(19)),
                _ => low_bits.add_words(carry),
            }
        }))
    }

    /// `columns[k]` has the weight 2^(51k).
    #[inline(always)]
    fn reduce_columns(columns: [V; 2 * LIMB_COUNT]) -> Self {
        Self::reduce_limbs(
            unroll!(index in 0..5 => columns[index].add_words(columns[index + 5].multiply_by_19())),
        )
    }
}

/// Returns the index of the limb whose product with limb `left_index` belongs to `column`, if there is one.
#[inline(always)]
fn find_right_index(column: usize, left_index: usize) -> Option<usize> {
    (column.checked_sub(left_index)).filter(|&index| index < LIMB_COUNT)
}

impl<V: Multiplier52> Field for Radix51<V> {
    type Vector = V;

    #[inline(always)]
    fn convert_from_limbs(limbs: [V; LIMB_COUNT]) -> Self {
        Self(limbs)
    }

    #[inline(always)]
    fn convert_to_limbs(self) -> [V; LIMB_COUNT] {
        self.0
    }

    #[inline(always)]
    fn add_element(self, other: Self) -> Self {
        Self::reduce_limbs(unroll!(index in 0..5 => self.0[index].add_words(other.0[index])))
    }

    #[inline(always)]
    fn subtract_element(self, other: Self) -> Self {
        Self::reduce_limbs(unroll!(index in 0..5 => {
            let bias = V::create_constant(TWICE_MODULUS[index]);
            self.0[index].add_words(bias).subtract_words(other.0[index])
        }))
    }

    #[inline(always)]
    fn propagate_carries(self) -> Self {
        self
    }

    /// The high half of a product has the weight 2^52, so it counts twice in the next column.
    #[inline(always)]
    fn multiply_element(self, other: Self) -> Self {
        Self::reduce_columns(unroll!(column in 0..10 => {
            let mut sum = V::create_constant(0);
            unroll!(left in 0..5 => if let Some(right) = find_right_index(column, left + 1) {
                sum = sum.add_high_product(self.0[left], other.0[right]);
            });
            sum = sum.add_words(sum);
            unroll!(left in 0..5 => if let Some(right) = find_right_index(column, left) {
                sum = sum.add_low_product(self.0[left], other.0[right]);
            });
            sum
        }))
    }

    /// A product of two different limbs occurs twice. So the terms have the factors 4, 2 and 1, in this order.
    #[inline(always)]
    fn square_element(self) -> Self {
        let limbs = self.0;
        Self::reduce_columns(unroll!(column in 0..10 => {
            let (mut sum, diagonal) = (V::create_constant(0), limbs[column / 2]);
            unroll!(left in 0..5 => if let Some(right) = find_right_index(column, left + 1) && left < right {
                sum = sum.add_high_product(limbs[left], limbs[right]);
            });
            sum = sum.add_words(sum);
            unroll!(left in 0..5 => if let Some(right) = find_right_index(column, left) && left < right {
                sum = sum.add_low_product(limbs[left], limbs[right]);
            });
            if column % 2 == 1 {
                sum = sum.add_high_product(diagonal, diagonal);
            }
            sum = sum.add_words(sum);
            match column % 2 {
                0 => sum.add_low_product(diagonal, diagonal),
                _ => sum,
            }
        }))
    }
}
