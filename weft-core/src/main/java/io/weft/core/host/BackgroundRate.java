package io.weft.core.host;

import io.weft.core.host.PublishDelays.Verdict;

/**
 * A rate that grows while it is used and publishers do not feel it. When they do, it takes back its last steps and brakes until the queue has run out,
 * so a stray delay costs little. Each such cut halves the step, and each calm interval lengthens it. So it finds a wide link within a second, and near its
 * limit oversteps by little.
 */
final class BackgroundRate {
    private static final double LEAST_STEP = 0.01;
    private static final double MOST_STEP = 0.15;
    private static final double STEP_GROWTH = 1.05;
    private static final double CUT = 0.95;
    private static final double BRAKE = 0.7;

    /** What is not used has not been shown to be harmless, and fades by this in each interval. */
    private static final double FADE = 0.99;

    private double borneBytesPerS = BackgroundBudget.LEAST_BYTES_PER_S;
    private double brake = 1;
    private double step = MOST_STEP;
    private double usedShare;
    private double ofFloor;

    double bytesPerS() {
        return borneBytesPerS * brake;
    }

    /** Whether little more than the floor has been used in the last half second. */
    boolean isNearFloor() {
        return ofFloor < 2;
    }

    /** Ends a time of about so many intervals. */
    void steer(Verdict verdict, double usedBytesPerS, double floorBytesPerS, double intervals) {
        usedShare += (Math.min(1, usedBytesPerS / bytesPerS()) - usedShare) * Math.min(1, intervals / 4);
        ofFloor += (Math.min(4, usedBytesPerS / floorBytesPerS) - ofFloor) * Math.min(1, intervals / 16);
        if (verdict == Verdict.LATE) {
            // A delay shows about two intervals after its cause. One that outlasts the brake is no stray one.
            borneBytesPerS *= Math.max(BRAKE, usedShare) * (brake < BRAKE * BRAKE ? BRAKE : CUT) / (1 + 2 * step);
            brake = Math.max(BRAKE * BRAKE * BRAKE, brake * BRAKE);
            step = Math.max(LEAST_STEP, step / 2);
        } else if (verdict == Verdict.NONE) {
            brake += (1 - brake) / 16;
        } else if (verdict != Verdict.FALLING) {
            double growth = 1 + (verdict == Verdict.USUAL ? step : LEAST_STEP);
            borneBytesPerS *= usedShare > 0.5 ? growth : StrictMath.pow(FADE, intervals);
            brake = (brake + 1) / 2;
            step = Math.min(MOST_STEP, step * StrictMath.pow(STEP_GROWTH, intervals));
        }
        if (borneBytesPerS < floorBytesPerS) {
            // It has found no limit to stay near.
            borneBytesPerS = floorBytesPerS;
            step = MOST_STEP;
        }
    }

    /** A rest may show that what held it down was no doing of its own. */
    void onRest() {
        step = isNearFloor() ? MOST_STEP : step;
        brake = 1;
    }

    /** There was no limit, so it goes on from what was used. */
    void follow(double usedBytesPerS) {
        borneBytesPerS = Math.max(BackgroundBudget.LEAST_BYTES_PER_S, (borneBytesPerS + usedBytesPerS) / 2);
        brake = 1;
        step = MOST_STEP;
        usedShare = 1;
    }
}
