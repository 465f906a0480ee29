# One user's groups over many topics take every group's lag out of the metrics

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Beside one user's 150 groups over 8,000 topics, none of eight scrapes had the lag of another's group of one topic.

**Cause.** `Survey` asked for all lags in one answer, showed none if that took over 3 s, and dropped the late answer.

**Fix.** `LagSurvey` counts in lanes: one for usual groups, one each for the eight users with most groups over all their topics, and one for other wide groups. A lane that is late shows its last count.

**Test.** `LagSurveyTest`.

**Cost.** The lag of wide groups can be as old as their count takes, plus a minute. A node has up to ten questions open, where it had one.
